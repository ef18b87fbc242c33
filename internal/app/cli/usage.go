package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

func newUsageCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use: "usage", Short: "Show the largest logs, and the consumers with the highest lag", Args: cobra.NoArgs,
		Long: "Show the largest logs, and the consumers with the highest lag in one log. A consumer is a Kafka group, or\n" +
			"the cursors of one name. If a log has no leader that answers, it shows the others and fails.",
		Example: "  weir usage --consumer ledger --search payments.",
	}
	request := &weirv1.GetUsageRequest{}
	command.Flags().StringVar(&request.LogSearch, "search", "", "cover only the logs whose names contain this")
	command.Flags().StringArrayVar(&request.Consumers, "consumer", nil, "show the lag of this consumer in each log; can be repeated")
	command.Flags().Uint32Var(&request.Limit, "limit", 20, "the most rows of each table, up to 1000")
	return options.setQueryAction(command, func(ctx context.Context, admin weirv1.AdminServiceClient, _ []string) error {
		response, err := admin.GetUsage(ctx, request)
		if err != nil {
			return err
		}
		err = options.printResult(command, response, func(text *textOutput) { addUsage(text, response, len(request.Consumers) > 0) })
		if err == nil && response.UnreportedLogCount > 0 {
			err = fmt.Errorf("the figures omit %d logs, for which no leader answered; see 'weir status'", response.UnreportedLogCount)
		}
		return err
	})
}

func addUsage(text *textOutput, usage *weirv1.GetUsageResponse, showsCursors bool) {
	text.addLine("%d logs with %s, and %d cursors with a lag of %d records\n",
		usage.LogCount, formatBytes(usage.SizeBytes), usage.CursorCount, usage.LagRecords)
	text.addRow("CONSUMER", "LOGS", "LAG RECORDS", "HIGHEST LAG", "IN LOG")
	for _, consumer := range usage.Consumers {
		text.addRow(formatUserText(consumer.Name), consumer.LogCount, consumer.LagRecords, consumer.MaxLagRecords, consumer.MaxLagLog)
	}
	text.addLine("")
	if showsCursors {
		text.addRow("CURSOR", "LOG", "OFFSET", "LAG RECORDS")
		for _, cursor := range usage.Cursors {
			text.addRow(formatUserText(cursor.Name), cursor.Log, cursor.Offset, cursor.LagRecords)
		}
		return
	}
	text.addRow("LOG", "SIZE", "RECORDS")
	for _, log := range usage.Logs {
		text.addRow(log.Name, formatBytes(log.SizeBytes), log.RecordCount)
	}
}
