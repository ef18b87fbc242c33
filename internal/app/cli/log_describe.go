package cli

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/core/sequencer"
)

func newLogDescribeCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use: "describe NAME", Short: "Show a log's leader, offsets and replicas", Args: cobra.ExactArgs(1),
	}
	return options.setQueryAction(command, func(ctx context.Context, admin weirv1.AdminServiceClient, arguments []string) error {
		log, err := admin.DescribeLog(ctx, &weirv1.DescribeLogRequest{Name: arguments[0]})
		if err != nil {
			return err
		}
		return options.printResult(command, log, func(text *textOutput) { addLogDescription(text, log) })
	})
}

func addLogDescription(text *textOutput, log *weirv1.DescribeLogResponse) {
	text.addRow("log:", log.Name)
	text.addRow("leader:", formatOptional(log.Leader))
	text.addRow("first offset:", log.FirstOffset)
	text.addRow("next offset:", log.NextOffset)
	text.addRow("size:", formatBytes(log.SizeBytes))
	text.addRow("spare voter:", formatYesOrNo(log.HasSpare))
	text.addRow("history copies:", log.MinHistoryCopies)
	if log.UploadedOffset > 0 {
		text.addRow("uploaded offset:", log.UploadedOffset)
	}
	for _, replica := range log.Replicas {
		if replica.EvictedOffsetCount > 0 {
			text.addRow("first offset on "+replica.Node+":", replica.FirstOffset+replica.EvictedOffsetCount)
		}
	}
	if len(log.RecoveryOffsets) > 0 {
		text.addRow("recovery offsets:", log.RecoveryOffsets)
	}
	if limitBytes := log.Settings.GetRetentionBytes(); limitBytes != 0 {
		text.addRow("retention size:", formatBytes(limitBytes))
	}
	if limitMilliseconds := log.Settings.GetRetentionMs(); limitMilliseconds != 0 {
		text.addRow("retention age:", time.Duration(limitMilliseconds)*time.Millisecond)
	}
	window := time.Duration(log.Settings.GetIdempotencyWindowMs()) * time.Millisecond
	text.addRow("idempotency window:", cmp.Or(window, sequencer.DefaultKeyWindow))
	if log.Settings.GetProtected() {
		text.addRow("protected:", "yes")
	}
	if zone := log.Settings.GetLeaderZone(); zone != "" {
		text.addRow("leader zone:", zone)
	}
	if log.Settings.GetKafkaLogAppendTime() {
		text.addRow("Kafka timestamps:", "LogAppendTime")
	}
	if log.Problem != "" {
		text.addRow("problem:", log.Problem)
	}
	text.addLine("")
	text.addRow("NODE", "ROLE", "STATE", "BACKLOG", "BACKLOG ENTRIES", "LAG", "STORED", "MISSING HISTORY", "RECOVERY")
	for _, replica := range log.Replicas {
		if replica.State == "unreachable" {
			text.addRow(replica.Node, formatOptional(replica.Role), replica.State, "-", "-", "unknown", "-", "-", "-")
			continue
		}
		text.addRow(replica.Node, formatOptional(replica.Role), replica.State, formatBytes(replica.BacklogBytes), replica.BacklogEntries,
			formatBytes(replica.LagBytes), formatBytes(replica.StoredBytes-min(replica.MissingHistoryBytes, replica.StoredBytes)),
			formatBytes(replica.MissingHistoryBytes),
			formatRecovery(replica.Recovery))
	}
}

func formatRecovery(recovery *weirv1.Recovery) string {
	if recovery == nil {
		return "-"
	}
	if recovery.BytesPerSecond == 0 {
		return fmt.Sprintf("%s to copy, no transfer rate yet", formatBytes(recovery.RemainingBytes))
	}
	estimate := "not gaining on the writers"
	if recovery.RemainingSeconds >= 0 {
		estimate = fmt.Sprintf("about %.0f s left", recovery.RemainingSeconds)
	}
	source := ""
	if recovery.SourceNode != "" {
		source = " from " + recovery.SourceNode
	}
	return fmt.Sprintf("%s to copy%s at %s/s, %s", formatBytes(recovery.RemainingBytes), source,
		formatBytes(uint64(recovery.BytesPerSecond)), estimate)
}

func formatYesOrNo(isTrue bool) string {
	if isTrue {
		return "yes"
	}
	return "no"
}
