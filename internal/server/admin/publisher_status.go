package admin

// This file adds to the status what publishers saw, and the logs that are worst for them.

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/outcomes"
)

const maxListedLogs = 20

// logHealth is ordered from best to worst.
type logHealth int

const (
	logHealthy logHealth = iota
	// logLagging has all its replicas, but one of them applies too slowly.
	logLagging
	logDegraded
	logFailing
	logUnavailable
)

func (h logHealth) String() string {
	return [...]string{"healthy", "lagging", "degraded", "failing", "unavailable"}[h]
}

type rankedLog struct {
	view                  *logView
	health                logHealth
	missedCount, lagBytes uint64
}

func computeRate(count uint64) float64 { return float64(count) / outcomes.WindowDuration.Seconds() }

// rankLogs returns the samples of the user logs, the worst first.
func (b *statusBuilder) rankLogs() (ranked []rankedLog) {
	for _, log := range b.samples {
		if log.ID == ids.CatalogLog || b.deletedLogs[log.ID] {
			continue
		}
		view := b.viewLog(log)
		entry := rankedLog{view: view, missedCount: b.outcomes.MissedCountsByLog[log.Name]}
		switch {
		case log.Deleting:
		case !b.canWriteLog(view):
			entry.health = logUnavailable
		case entry.missedCount > 0:
			entry.health = logFailing
		case view.lacksSpare() || view.isDegraded() || view.hasDamage() || view.lacksHistory() || view.log.HasLoan():
			entry.health = logDegraded
		case view.countReplicas(b.isApplyLagging) > 0:
			entry.health = logLagging
		}
		// The small lag of a healthy log would reorder the lists at every call.
		if entry.health != logHealthy {
			for _, status := range view.replicas {
				entry.lagBytes = max(entry.lagBytes, status.LagBytes)
			}
		}
		ranked = append(ranked, entry)
	}
	slices.SortStableFunc(ranked, func(a, b rankedLog) int {
		return cmp.Or(cmp.Compare(b.health, a.health), cmp.Compare(b.missedCount, a.missedCount),
			cmp.Compare(b.lagBytes, a.lagBytes))
	})
	return ranked
}

func (b *statusBuilder) addAppends(ranked []rankedLog) {
	summary := &weirv1.AppendSummary{MissedPerSecond: computeRate(b.outcomes.MissedCount)}
	for _, status := range b.nodes {
		summary.AcknowledgedPerSecond += status.AppendsPerSecond
		summary.RecordsPerSecond += status.RecordsPerSecond
	}
	if p99, isKnown := outcomes.ComputePercentile(&b.outcomes, 99); isKnown {
		summary.P99Ms = new(toMilliseconds(p99))
	}
	b.response.Appends = summary
	if b.outcomes.MissedCount == 0 {
		return
	}
	var failing logList
	for _, entry := range ranked {
		if entry.missedCount > 0 {
			failing.add(entry.view)
		}
	}
	acknowledgedCount := uint64(math.Round(summary.AcknowledgedPerSecond * outcomes.WindowDuration.Seconds()))
	b.addProblem(severityCritical, "missed-appends", "", failing, "%d of %d appends were busy or timed out in the last %v",
		b.outcomes.MissedCount, b.outcomes.MissedCount+acknowledgedCount, outcomes.WindowDuration)
}

func normalizeSearch(search string) string { return strings.ToLower(strings.TrimSpace(search)) }

// listLogs lists the logs whose names contain search, an exact match first, or without a search the unhealthy ones.
func (b *statusBuilder) listLogs(ranked []rankedLog, search string) {
	var selected []rankedLog
	for _, entry := range ranked {
		switch name := strings.ToLower(entry.view.log.Name); {
		case name == search:
			selected = slices.Insert(selected, 0, entry)
		case strings.Contains(name, search) && (search != "" || entry.health != logHealthy):
			selected = append(selected, entry)
		}
	}
	for _, entry := range selected {
		b.response.SelectedLogCount += entry.view.logCount
	}
	for _, entry := range selected[:min(len(selected), maxListedLogs)] {
		status := &weirv1.LogStatus{
			Name: entry.view.log.Name, Health: entry.health.String(), Leader: entry.view.leader.GetNode(),
			MissedPerSecond: computeRate(entry.missedCount), Problem: entry.view.describeProblem(),
			HasSpare: entry.view.hasSpare(), MinHistoryCopies: entry.view.countHistoryCopies(),
			MissingHistoryBytes: entry.view.sumMissingHistoryBytes(),
		}
		if entry.view.isAvailable() && entry.view.countReplicas(b.canWrite) < entry.view.getQuorumSize() {
			status.Problem = "unavailable: too many replicas are on full or hung disks"
		}
		for _, hosted := range entry.view.replicas {
			status.Nodes = append(status.Nodes, hosted.Node)
			status.LagBytes = max(status.LagBytes, hosted.LagBytes)
			status.IsLagUnknown = status.IsLagUnknown || hosted.State == stateUnreachable
			if status.Problem == "" && b.isApplyLagging(hosted) {
				status.Problem = fmt.Sprintf("apply on %s is behind", hosted.Node)
			}
		}
		b.response.Logs = append(b.response.Logs, status)
	}
}
