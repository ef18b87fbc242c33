package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

// maxListedItems limits each list in text output. JSON output is complete.
const maxListedItems = 10

func newStatusCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:   "status",
		Short: "Show the health of the cluster; fails if a log is unavailable",
		Args:  cobra.NoArgs,
	}
	logSearch := command.Flags().String("log", "",
		"list the logs whose names contain this `text`, and not the affected ones")
	return options.setTimedQueryAction(command, defaultCallTimeout/3, func(ctx context.Context, admin weirv1.AdminServiceClient, _ []string) error {
		status, err := admin.GetStatus(ctx, &weirv1.GetStatusRequest{LogSearch: *logSearch})
		if err != nil {
			return err
		}
		if err := options.printResult(command, status, func(text *textOutput) {
			addClusterStatus(text, status)
			addLogStatuses(text, status, *logSearch)
		}); err != nil {
			return err
		}
		if status.UnavailableLogCount > 0 {
			return fmt.Errorf("%d of %d logs are unavailable", status.UnavailableLogCount, status.LogCount)
		}
		if status.Health == "unavailable" {
			return fmt.Errorf("cluster %s is unavailable", status.ClusterId)
		}
		return nil
	})
}

func addClusterStatus(text *textOutput, status *weirv1.GetStatusResponse) {
	text.addLine("cluster %s is %s: %d logs, %d degraded, %d unavailable; catalog leader %s; cluster version %d",
		status.ClusterId, status.Health, status.LogCount, status.DegradedLogCount, status.UnavailableLogCount,
		formatOptional(status.CatalogLeader), status.ClusterVersion)
	if status.NoSpareLogCount > 0 || status.MissingHistoryBytes > 0 {
		text.addLine("redundancy: %d logs without a spare voter, at least %d copies of history, %s of history to fetch",
			status.NoSpareLogCount, status.MinHistoryCopies, formatBytes(status.MissingHistoryBytes))
	}
	if slices.ContainsFunc(status.Problems, func(p *weirv1.Problem) bool { return p.Cause == "restore" }) && !status.HasBackup {
		text.addLine("the cluster has no backup until its own object store has a copy of its restored logs")
	} else if !status.HasBackup {
		text.addLine("the cluster has no backup; see 'weir backup status'")
	}
	if appends := status.Appends; appends != nil {
		text.addLine("publishers: %.1f appends/s with %.1f records/s, %.1f misses/s, p99 %s",
			appends.AcknowledgedPerSecond, appends.RecordsPerSecond, appends.MissedPerSecond, formatLatency(appends.GetP99Ms()))
	}
	text.addLine("")
	text.addRow("NODE", "ZONE", "STATE", "REPLICAS", "LEADERS", "PAUSED", "RECOVERING", "BACKLOG", "LAG", "FSYNC",
		"APPLY DELAY", "APPEND P99", "DISK FREE")
	for _, nodeStatus := range status.Nodes {
		node := nodeStatus.Node
		if !nodeStatus.Reachable {
			text.addRow(node.GetName(), formatOptional(node.GetZone()), "unreachable", node.GetReplicaCount(), "-", "-",
				"-", "-", "-", "-", "-", "-", "-")
			continue
		}
		text.addRow(node.GetName(), formatOptional(node.GetZone()), node.GetState(), node.GetReplicaCount(), nodeStatus.LeaderCount,
			nodeStatus.PausedCount, nodeStatus.RecoveringCount, formatBytes(nodeStatus.BacklogBytes), formatBytes(nodeStatus.LagBytes),
			formatLatency(nodeStatus.FsyncDelayMs), formatLatency(nodeStatus.ApplyDelayMs), formatLatency(nodeStatus.AppendP99Ms),
			formatBytes(nodeStatus.DiskFreeBytes))
	}
	if len(status.Problems) > 0 {
		text.addLine("\nProblems:")
	}
	for _, problem := range status.Problems {
		text.addLine("  %s (%s): %s", problem.Severity, problem.Cause, problem.Message)
		if names := problem.Logs[:min(len(problem.Logs), maxListedItems)]; len(names) > 0 {
			text.addLine("    logs: %s%s",
				strings.Join(names, ", "), formatOmittedCount(int(problem.LogCount)-len(names)))
		}
	}
	if len(status.Recoveries) > 0 {
		recoveries := status.Recoveries[:min(len(status.Recoveries), maxListedItems)]
		text.addLine("\nLargest recoveries:")
		for _, recovery := range recoveries {
			text.addLine("  %s on %s: %s", recovery.Log, recovery.Node, formatRecovery(recovery))
		}
	}
}

func addLogStatuses(text *textOutput, status *weirv1.GetStatusResponse, search string) {
	if search != "" {
		text.addLine("\nLogs that match %q: %d", search, status.SelectedLogCount)
	} else if len(status.Logs) > 0 {
		text.addLine("\n%d logs are affected; the worst come first:", status.SelectedLogCount)
	}
	if len(status.Logs) > 0 {
		text.addRow("LOG", "HEALTH", "MISSES/S", "LEADER", "NODES", "LAG", "PROBLEM")
	}
	for _, log := range status.Logs[:min(len(status.Logs), maxListedItems)] {
		text.addRow(log.Name, log.Health, log.MissedPerSecond, formatOptional(log.Leader), strings.Join(log.Nodes, ","),
			formatLag(log.LagBytes, log.IsLagUnknown), formatOptional(log.Problem))
	}
}

func formatLag(lagBytes uint64, isUnknown bool) string {
	if isUnknown {
		return "unknown"
	}
	return formatBytes(lagBytes)
}

// formatLatency formats a duration that is 0 when there was nothing to measure.
func formatLatency(milliseconds float64) string {
	switch {
	case milliseconds == 0:
		return "-"
	case milliseconds < 0.1:
		return "<0.1 ms"
	default:
		return formatMilliseconds(milliseconds)
	}
}

func formatMilliseconds(milliseconds float64) string { return fmt.Sprintf("%.1f ms", milliseconds) }

func formatOmittedCount(omittedCount int) string {
	if omittedCount <= 0 {
		return ""
	}
	return fmt.Sprintf(" and %d more", omittedCount)
}
