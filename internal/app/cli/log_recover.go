package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

func newLogRecoverCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:   "recover {NAME [--from NODE] | --possible-loss} [--yes]",
		Short: "Rebuild a log that has lost its majority for good; acknowledged records may be lost",
		Long: "Rebuild a log that cannot continue without loss from its longest surviving history. Without --yes, the\n" +
			"command changes nothing and reports which acknowledged records may be lost. Stop the lost nodes first: while\n" +
			"they are cut off, they accept appends that end in an archive (see 'weir archive'), not in the recovered log.",
	}
	isConfirmed := command.Flags().Bool("yes", false, "accept the possible loss of acknowledged records")
	fromNode := command.Flags().String("from", "", "continue from the records of this node, not the longest history")
	isForAll := command.Flags().Bool("possible-loss", false,
		"recover every log for which 'weir status' reports the cause possible-loss")
	command.MarkFlagsMutuallyExclusive("from", "possible-loss")
	command.Args = func(_ *cobra.Command, arguments []string) error {
		if (*isForAll && len(arguments) == 0) || (!*isForAll && len(arguments) == 1) {
			return nil
		}
		return errors.New("expected either one log NAME or --possible-loss")
	}
	action := func(ctx context.Context, admin weirv1.AdminServiceClient, arguments []string) error {
		recoverLog := func(name string) error {
			request := &weirv1.RecoverLogRequest{Log: name, Confirm: *isConfirmed, FromNode: *fromNode}
			response, err := admin.RecoverLog(ctx, request)
			if err != nil {
				return err
			}
			omission := ""
			if len(response.UnreachableNodes) > 0 {
				omission = " (no answer from " + strings.Join(response.UnreachableNodes, ", ") + ")"
			}
			if response.UnverifiedNextOffset != nil {
				omission += fmt.Sprintf(" (that offset is damaged, and unverified data follows up to offset %d; "+
					"the recovery needs --from unless another replica repairs it)", *response.UnverifiedNextOffset)
			}
			details := formatUnverifiedRecords(response) + formatRestoredLogs(response)
			if response.LosesIdempotencyKeys {
				details += "\nthat replica lacks idempotency keys of records that retention has removed, so their repeats may be stored again"
			}
			if !response.Recovered {
				return fmt.Errorf("log %q would continue from its replica on %s, and acknowledged records from offset "+
					"%d on may be lost%s: repeat the command with --yes to recover from it%s",
					name, response.Node, response.NextOffset, omission, details)
			}
			return options.printMessage(command, response,
				"recovered log %s from %s; acknowledged records from offset %d on may have been lost%s%s",
				name, response.Node, response.NextOffset, omission, details)
		}
		if *isForAll {
			return recoverWaitingLogs(ctx, admin, recoverLog)
		}
		return recoverLog(arguments[0])
	}
	// The recovery verifies all records of the log, so it has no time limit by default.
	return options.setAdminAction(command, 0, action)
}

// formatUnverifiedRecords returns one line for each of response.UnverifiedRecords, each after a newline.
func formatUnverifiedRecords(response *weirv1.RecoverLogResponse) string {
	var text strings.Builder
	for _, unverified := range response.UnverifiedRecords {
		fmt.Fprintf(&text, "\nthe recovery leaves out %d unverified records on %s, which damage separates from the log; "+
			"it moves them to an archive, which 'weir archive export ID --unverified' prints", unverified.RecordCount, unverified.Node)
	}
	return text.String()
}

// formatRestoredLogs returns one line for each of response.RestoredLogs, each after a newline.
func formatRestoredLogs(response *weirv1.RecoverLogResponse) string {
	var text strings.Builder
	for _, log := range response.RestoredLogs {
		switch {
		case !response.Recovered:
			fmt.Fprintf(&text, "\nlog %s would be recovered too; acknowledged records after the end of its copy may be lost",
				log.Log)
		case log.Recovered:
			fmt.Fprintf(&text, "\nrecovered log %s from %s; acknowledged records from offset %d on may have been lost",
				log.Log, response.Node, log.NextOffset)
		default:
			fmt.Fprintf(&text, "\nlog %s was not recovered; see 'weir status'", log.Log)
		}
	}
	return text.String()
}

// recoverWaitingLogs calls recoverLog for each log with the cause possible-loss. One status names only some of them.
// It then fails if logs with the cause missing-copy remain.
func recoverWaitingLogs(ctx context.Context, admin weirv1.AdminServiceClient, recoverLog func(string) error) error {
	for round := 0; ; round++ {
		status, err := admin.GetStatus(ctx, &weirv1.GetStatusRequest{})
		if err != nil {
			return err
		}
		var names []string
		var missingCopies []error
		for _, problem := range status.Problems {
			switch problem.Cause {
			case "possible-loss":
				names = append(names, problem.Logs...)
			case "missing-copy":
				missingCopies = append(missingCopies, fmt.Errorf("%s (%s)", problem.Message, strings.Join(problem.Logs, ", ")))
			}
		}
		if len(names) == 0 && len(missingCopies) > 0 {
			return errors.Join(missingCopies...)
		}
		if len(names) == 0 && round == 0 {
			return errors.New("'weir status' reports no log with the cause possible-loss")
		} else if len(names) == 0 {
			return nil
		}
		for _, name := range names {
			err := recoverLog(name)
			if err != nil && len(names) > 1 {
				return fmt.Errorf("%w; --possible-loss also covers other logs, which 'weir status' counts", err)
			} else if err != nil {
				return err
			}
		}
	}
}
