package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

var errCatalogUnconfirmed = weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_UNAVAILABLE,
	"the server described the log without an answer from the catalog's leader")

func addWaitFlag(command *cobra.Command) *bool {
	return command.Flags().Bool("wait", true,
		"wait for the operation and show its progress; it continues if the command is interrupted")
}

// addRequiredFlag adds a string flag that the user must set.
func addRequiredFlag(command *cobra.Command, name, usage string) *string {
	value := command.Flags().String(name, "", usage+" (required)")
	cobra.CheckErr(command.MarkFlagRequired(name))
	return value
}

// waitForReplicas waits until a log has a leader and exactly replicaCount replicas, all of them voters, and returns
// their nodes. A replicaCount of 0 selects the log's own setting. During a move, a log lists the old and the new
// replica.
func (o *globalOptions) waitForReplicas(
	ctx context.Context, command *cobra.Command, name string, replicaCount int,
) (nodes []string, err error) {
	err = o.waitWithProgress(ctx, command, func(admin weirv1.AdminServiceClient) (string, error) {
		log, err := admin.DescribeLog(ctx, &weirv1.DescribeLogRequest{Name: name})
		if err != nil {
			return "", err
		}
		if log.CatalogUnconfirmed {
			return "", errCatalogUnconfirmed
		}
		expectedCount := cmp.Or(replicaCount, int(log.ReplicaCount))
		isComplete := len(log.Replicas) == expectedCount && log.Leader != ""
		var descriptions []string
		nodes = nil
		for _, replica := range log.Replicas {
			if replica.Node == log.Leader && int(replica.VoterCount) != expectedCount {
				isComplete = false
			}
			nodes = append(nodes, replica.Node)
			descriptions = append(descriptions,
				fmt.Sprintf("%s %s, lag %s",
					replica.Node, cmp.Or(replica.Role, replica.State), formatBytes(replica.LagBytes)))
		}
		if isComplete {
			return "", nil
		}
		return "waiting: " + strings.Join(descriptions, "; "), nil
	})
	return nodes, err
}

func newLogMoveCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use: "move NAME --from NODE --to NODE", Short: "Move one replica of a log to another node",
		Args: cobra.ExactArgs(1),
	}
	fromNode := addRequiredFlag(command, "from", "node that loses the replica")
	toNode := addRequiredFlag(command, "to", "node that gains the replica")
	shouldWait := addWaitFlag(command)
	return options.setAdminAction(command, 0, func(ctx context.Context, admin weirv1.AdminServiceClient, arguments []string) error {
		request := &weirv1.MoveReplicaRequest{Log: arguments[0], FromNode: *fromNode, ToNode: *toNode}
		if _, err := admin.MoveReplica(ctx, request); err != nil {
			return err
		}
		if !*shouldWait {
			return options.printMessage(command, request, "moving the replica of %s from %s to %s",
				request.Log, *fromNode, *toNode)
		}
		nodes, err := options.waitForReplicas(ctx, command, request.Log, 0)
		if err != nil {
			return err
		}
		if slices.Contains(nodes, *fromNode) {
			return fmt.Errorf("the controller moved the replica of %s back to %s, as it does if a move leaves a log in fewer zones",
				request.Log, *fromNode)
		}
		if !slices.Contains(nodes, *toNode) {
			return fmt.Errorf("log %s has its replicas on %s and none on %s: a repair or another move changed the destination",
				request.Log, strings.Join(nodes, ", "), *toNode)
		}
		return options.printMessage(command, request, "moved the replica of %s from %s to %s",
			request.Log, *fromNode, *toNode)
	})
}

func newLogTransferLeaderCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use: "transfer-leader NAME --to NODE", Short: "Make another replica the leader of a log",
		Args: cobra.ExactArgs(1),
	}
	toNode := addRequiredFlag(command, "to", "node of the new leader")
	return options.setAdminAction(command, defaultCallTimeout, func(ctx context.Context, admin weirv1.AdminServiceClient, arguments []string) error {
		request := &weirv1.TransferLeaderRequest{Log: arguments[0], ToNode: *toNode}
		if _, err := admin.TransferLeader(ctx, request); err != nil {
			return err
		}
		return options.printMessage(command, request, "%s leads %s", *toNode, request.Log)
	})
}
