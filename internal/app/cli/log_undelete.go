package cli

import (
	"context"

	"github.com/spf13/cobra"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

func newLogUndeleteCommand(options *globalOptions) *cobra.Command {
	request := &weirv1.UndeleteLogRequest{}
	command := &cobra.Command{
		Use: "undelete NAME", Short: "Bring back a deleted log from the backup", Args: cobra.ExactArgs(1),
		Long: "Create the last deleted log of that name again, with its records, cursors, idempotency keys and settings.\n" +
			"The object store keeps it for --restore-window.",
	}
	command.Flags().StringVar(&request.NewName, "as", "", "name of the new log (default: NAME)")
	command.Flags().Uint64Var(&request.LogId, "log-id", 0, "`ID` of an earlier deleted log of that name")
	return options.setAdminAction(command, backupTimeout, func(ctx context.Context, admin weirv1.AdminServiceClient, arguments []string) error {
		request.Name = arguments[0]
		response, err := admin.UndeleteLog(ctx, request)
		if err != nil {
			return err
		}
		return options.printResult(command, response, func(text *textOutput) {
			text.addLine("undeleted log %s, with the offsets from %d up to %d", response.Log.Name, response.Log.FirstOffset, response.Log.NextOffset)
			for _, warning := range response.Warnings {
				text.addLine("warning: %s", warning)
			}
			if len(response.OtherDeletedLogIds) > 0 {
				text.addLine("Other deleted logs of that name, for --log-id: %v", response.OtherDeletedLogIds)
			}
		})
	})
}
