package cli

import (
	"context"

	"github.com/spf13/cobra"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

func newNodeCommand(options *globalOptions) *cobra.Command {
	return newGroupCommand("node", "Manage nodes",
		newNodeListCommand(options), newNodeDrainCommand(options), newNodeDecommissionCommand(options))
}

func newNodeListCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List the nodes of the cluster", Args: cobra.NoArgs}
	return options.setQueryAction(command, func(ctx context.Context, admin weirv1.AdminServiceClient, _ []string) error {
		response, err := admin.ListNodes(ctx, &weirv1.ListNodesRequest{})
		if err != nil {
			return err
		}
		return options.printResult(command, response, func(text *textOutput) {
			text.addRow("NODE", "ID", "ZONE", "STATE", "REPLICAS", "CATALOG VOTER", "GRPC", "HTTP")
			for _, node := range response.Nodes {
				text.addRow(node.Name, node.Id, formatOptional(node.Zone), node.State, node.ReplicaCount,
					node.CatalogVoter, node.Address, node.HttpAddress)
			}
		})
	})
}

func newNodeDrainCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:   "drain NAME",
		Short: "Move leaders off a node and place new replicas elsewhere if possible, for maintenance",
		Args:  cobra.ExactArgs(1),
	}
	shouldCancel := command.Flags().Bool("cancel", false, "return the node to service")
	shouldWait := addWaitFlag(command)
	return setTimedAction(command, defaultCallTimeout, func(ctx context.Context, arguments []string) error {
		request := &weirv1.DrainNodeRequest{Node: arguments[0], Cancel: *shouldCancel}
		err := options.runQuery(func(admin weirv1.AdminServiceClient) error {
			_, err := admin.DrainNode(ctx, request)
			return err
		})
		if err != nil {
			return err
		}
		if request.Cancel {
			return options.printMessage(command, request, "%s is active", request.Node)
		}
		if !*shouldWait {
			return options.printMessage(command, request, "%s is draining", request.Node)
		}
		err = options.waitWithProgress(ctx, command, func(admin weirv1.AdminServiceClient) (string, error) {
			return pollDrain(ctx, admin, request.Node)
		})
		if err != nil {
			return err
		}
		return options.printMessage(command, request, "%s leads no logs", request.Node)
	})
}

func newNodeDecommissionCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:   "decommission NAME",
		Short: "Move every replica off a node and remove it from the cluster",
		Args:  cobra.ExactArgs(1),
	}
	shouldWait := addWaitFlag(command)
	return setTimedAction(command, 0, func(ctx context.Context, arguments []string) error {
		request := &weirv1.DecommissionNodeRequest{Node: arguments[0]}
		removal := &decommissioning{name: request.Node}
		err := options.runQuery(func(admin weirv1.AdminServiceClient) error {
			// A dead node may be gone before the first poll.
			if err := removal.updateHealth(ctx, admin); err != nil {
				return err
			}
			_, err := admin.DecommissionNode(ctx, request)
			return err
		})
		if err != nil {
			return err
		}
		if !*shouldWait {
			return options.printMessage(command, request, "%s is being decommissioned%s", request.Node, removal.formatArchiveWarning())
		}
		err = options.waitWithProgress(ctx, command, func(admin weirv1.AdminServiceClient) (string, error) {
			return removal.pollProgress(ctx, admin)
		})
		if err != nil {
			return err
		}
		return options.printMessage(command, request, "%s has left the cluster and can be stopped%s",
			request.Node, removal.formatArchiveWarning())
	})
}
