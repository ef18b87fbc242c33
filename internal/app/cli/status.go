package cli

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/ids"
)

// maxListedItems limits each list in text output. JSON output is complete.
const maxListedItems = 10

func newStatusCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:   "status",
		Short: "Show the health of the cluster; fails if a log is unavailable",
		Args:  cobra.NoArgs,
	}
	return options.setAdminAction(command, defaultCallTimeout/3, func(ctx context.Context, admin weirv1.AdminServiceClient, _ []string) error {
		status, err := admin.GetStatus(ctx, &weirv1.GetStatusRequest{})
		if err != nil {
			return err
		}
		if err := options.printResult(command, status, func(text *textOutput) { addClusterStatus(text, status) }); err != nil {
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
	text.addLine("cluster %s is %s: %d logs, %d degraded, %d unavailable; catalog leader %s; cluster version %d\n",
		status.ClusterId, status.Health, status.LogCount, status.DegradedLogCount, status.UnavailableLogCount,
		formatOptional(status.CatalogLeader), ids.DecodeClusterVersion(status.ClusterVersion))
	text.addRow("NODE", "ZONE", "STATE", "REPLICAS", "LEADERS", "PAUSED", "RECOVERING", "BACKLOG", "LAG", "FSYNC", "APPLY DELAY", "APPEND P99", "DISK FREE")
	for _, nodeStatus := range status.Nodes {
		node := nodeStatus.Node
		if !nodeStatus.Reachable {
			text.addRow(node.GetName(), formatOptional(node.GetZone()), "unreachable", node.GetReplicaCount(), "-", "-", "-", "-", "-", "-", "-", "-", "-")
			continue
		}
		text.addRow(node.GetName(), formatOptional(node.GetZone()), node.GetState(), node.GetReplicaCount(), nodeStatus.LeaderCount,
			nodeStatus.PausedCount, nodeStatus.RecoveringCount, formatBytes(nodeStatus.BacklogBytes), formatBytes(nodeStatus.LagBytes),
			formatMilliseconds(nodeStatus.FsyncDelayMs), formatMilliseconds(nodeStatus.ApplyDelayMs), formatMilliseconds(nodeStatus.AppendP99Ms),
			formatBytes(nodeStatus.DiskFreeBytes))
	}
	if len(status.Problems) > 0 {
		text.addLine("\nProblems:")
	}
	for _, problem := range status.Problems {
		text.addLine("  %s (%s): %s", problem.Severity, problem.Cause, problem.Message)
		if names := problem.Logs[:min(len(problem.Logs), maxListedItems)]; len(names) > 0 {
			text.addLine("    logs: %s%s", strings.Join(names, ", "), formatOmittedCount(int(problem.LogCount)-len(names)))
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

func formatMilliseconds(milliseconds float64) string { return fmt.Sprintf("%.1f ms", milliseconds) }

func formatOmittedCount(omittedCount int) string {
	if omittedCount <= 0 {
		return ""
	}
	return fmt.Sprintf(" and %d more", omittedCount)
}
