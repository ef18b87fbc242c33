package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

// backupTimeout is the default for the commands that read a whole backup.
const backupTimeout = 24 * time.Hour

func newBackupCommand(options *globalOptions) *cobra.Command {
	return newGroupCommand("backup", "Check the cluster's backup in its object store",
		newBackupStatusCommand(options), newBackupVerifyCommand(options), newBackupInitCommand(options))
}

func newBackupInitCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use: "init --yes", Short: "Resume the backup in a store that has lost its identity or all objects", Args: cobra.NoArgs,
		Long: "Make the store at the nodes' --object-store the cluster's again, and upload what it lacks. First make sure that the URL\n" +
			"is right and that a directory is mounted: an empty store replaces the former one, with its deleted logs and the records\n" +
			"that every replica has evicted. The store of another cluster is refused.",
	}
	isConfirmed := command.Flags().Bool("yes", false, "confirm that the URL is right, and that the objects are lost")
	return options.setAdminAction(command, time.Minute, func(ctx context.Context, admin weirv1.AdminServiceClient, _ []string) error {
		if !*isConfirmed {
			return errors.New("an empty store would replace the cluster's backup; check the URL and the mount, and add --yes")
		}
		response, err := admin.InitBackup(ctx, &weirv1.InitBackupRequest{})
		if err != nil {
			return err
		}
		return options.printResult(command, response, func(text *textOutput) {
			action := "resumed the backup"
			if response.IsNew {
				action = "began a new backup"
			}
			text.addLine("%s in %s; it is complete once 'weir backup verify' succeeds", action, response.ObjectStore)
		})
	})
}

func newBackupStatusCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{Use: "status", Short: "Show the age of the oldest record that is not uploaded", Args: cobra.NoArgs}
	return options.setQueryAction(command, func(ctx context.Context, admin weirv1.AdminServiceClient, _ []string) error {
		status, err := admin.GetBackupStatus(ctx, &weirv1.GetBackupStatusRequest{})
		if err != nil {
			return err
		}
		return options.printResult(command, status, func(text *textOutput) { addBackupStatus(text, status) })
	})
}

func addBackupStatus(text *textOutput, status *weirv1.GetBackupStatusResponse) {
	switch {
	case !status.Enabled && slices.ContainsFunc(status.Nodes, func(node *weirv1.NodeBackupStatus) bool { return node.ObjectStore != "" }):
		text.addLine("The cluster has no backup yet. It begins at cluster version 4, once a node has reached its object store.")
	case !status.Enabled:
		text.addLine("The cluster has no backup. It gets one when its nodes run with --object-store.")
	case status.PendingLogCount == 0 && status.DependentLogCount > 0:
		text.addLine("The backup is incomplete.")
	case status.PendingLogCount == 0:
		text.addLine("All reported records are uploaded.")
	default:
		text.addLine("%d logs have records that are not uploaded; the oldest is %.1f s old.", status.PendingLogCount, status.OldestPendingSeconds)
	}
	if status.DependentLogCount > 0 {
		text.addLine("%d restored logs still read their history from their source. Keep its objects.", status.DependentLogCount)
	}
	if status.UnreportedLogCount > 0 {
		text.addLine("%d logs have no leader that has answered.", status.UnreportedLogCount)
	}
	text.addLine("")
	text.addRow("NODE", "OBJECT STORE", "LED LOGS", "PENDING LOGS", "OLDEST", "RESTORING")
	for _, node := range status.Nodes {
		text.addRow(node.Node, formatOptional(node.ObjectStore), node.LedLogCount, node.PendingLogCount,
			fmt.Sprintf("%.1f s", node.OldestPendingSeconds), node.RestoringReplicaCount)
	}
	for _, node := range status.Nodes {
		for _, message := range []string{node.Error, node.RestoreError, node.CollectionError, node.EvictionError} {
			if message != "" {
				text.addLine("%s: %s", node.Node, message)
			}
		}
	}
}

func newBackupVerifyCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use: "verify", Short: "Check that the objects alone can restore every log", Args: cobra.NoArgs,
		Long: "Succeed only if the objects have, for every log, an intact checkpoint and all retained records that were\n" +
			"committed when the command began. One node reads and verifies all of them.",
	}
	return options.setAdminAction(command, backupTimeout, func(ctx context.Context, admin weirv1.AdminServiceClient, _ []string) error {
		response, err := admin.VerifyBackup(ctx, &weirv1.VerifyBackupRequest{})
		if err != nil {
			return err
		}
		err = options.printResult(command, response, func(text *textOutput) {
			addBackupFailures(text, response.Failures)
			if response.FailureCount == 0 {
				text.addLine("verified %d logs with %s: the backup restores all", response.CheckedCount, formatBytes(response.CheckedBytes))
			}
		})
		if err == nil && response.FailureCount > 0 {
			err = fmt.Errorf("verification of the backup of %d logs found %d failures", response.CheckedCount, response.FailureCount)
		}
		return err
	})
}

func addBackupFailures(text *textOutput, logs []*weirv1.BackupLog) {
	for _, log := range logs[:min(len(logs), maxListedItems)] {
		if log.Error != "" {
			text.addLine("%s: %s", formatOptional(log.Name), log.Error)
		}
	}
}

func newRestoreCommand(options *globalOptions) *cobra.Command {
	request := &weirv1.RestoreRequest{}
	var toTime string
	command := &cobra.Command{
		Use: "restore --object-store URL", Short: "Create logs from a backup", Args: cobra.NoArgs,
		Long: "Restore all logs and tokens of a backup, or one log, into the running cluster. The nodes read the backup with their own\n" +
			"endpoint, credentials and keys, and never write to it. Without --yes, print the plan and change nothing.",
	}
	flags := command.Flags()
	flags.StringVar(&request.ObjectStore, "object-store", "", "`URL` of the backup: s3://BUCKET/PREFIX or file:///DIRECTORY")
	flags.StringVar(&request.ObjectStoreEndpoint, "object-store-endpoint", "", "fail unless the nodes have this S3 endpoint")
	flags.StringVar(&request.ClusterId, "cluster-id", "", "the source, if the store has the backups of several clusters")
	flags.StringVar(&request.Log, "log", "", "restore only this log")
	flags.StringVar(&request.NewName, "as", "", "name of the restored log (default: that of --log)")
	flags.StringVar(&toTime, "to-time", "", "omit the records after this RFC 3339 time (default: the latest state)")
	flags.BoolVar(&request.Confirm, "yes", false, "restore, instead of printing the plan")
	return options.setAdminAction(command, backupTimeout, func(ctx context.Context, admin weirv1.AdminServiceClient, _ []string) error {
		if request.ObjectStore == "" {
			return errors.New("--object-store is required")
		}
		if toTime != "" {
			parsed, err := time.Parse(time.RFC3339, toTime)
			if err != nil || parsed.Unix() <= 0 || !parsed.Equal(time.Unix(0, parsed.UnixNano())) {
				return fmt.Errorf("--to-time=%q must be a time such as 2027-01-31T12:00:00Z", toTime)
			}
			request.ToTimeUnixNanos = parsed.UnixNano()
		}
		response, err := admin.Restore(ctx, request)
		if err != nil {
			return err
		}
		err = options.printResult(command, response, func(text *textOutput) { addRestoreResult(text, response) })
		if err == nil && response.FailureCount > 0 {
			err = fmt.Errorf("%d logs cannot be restored", response.FailureCount)
		}
		return err
	})
}

func addRestoreResult(text *textOutput, response *weirv1.RestoreResponse) {
	addBackupFailures(text, response.Logs)
	text.addRow("LOG", "FIRST OFFSET", "NEXT OFFSET")
	for _, log := range response.Logs {
		if log.Error == "" {
			text.addRow(log.Name, log.FirstOffset, log.NextOffset)
		}
	}
	for _, warning := range response.Warnings {
		text.addLine("warning: %s", warning)
	}
	summary := fmt.Sprintf("%d logs with %s, and %d tokens, from the backup of cluster %s",
		response.LogCount, formatBytes(response.SizeBytes), response.TokenCount, response.ClusterId)
	if response.Restored {
		text.addLine("Restored %s.", summary)
	} else {
		text.addLine("Would restore %s. Repeat the command with --yes to do so.", summary)
	}
}
