package admin

import (
	"context"
	"fmt"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
)

// checkLosslessUpdate returns an ErrPrecondition that states the loss if the change from current to updated lowers the
// retention, or removes all redundancy.
func (s *Service) checkLosslessUpdate(ctx context.Context, state *catalog.State, current, updated *catalog.Log) error {
	// No confirmation would help.
	if err := state.CheckProtection(&catalog.Delta{PutLogs: []catalog.Log{*updated}}); err != nil {
		return err
	}
	var losses []string
	if updated.ReplicaCount == 1 && current.ReplicaCount > 1 {
		losses = append(losses, fmt.Sprintf("removes %d of %d replicas, so that one disk failure loses every record",
			current.ReplicaCount-1, current.ReplicaCount))
	}
	if lowered := state.FindLoweredRetention(current, updated); lowered != (sequencer.Retention{}) {
		losses = append(losses, fmt.Sprintf("lowers its retention to %s, which %s",
			formatRetention(lowered), s.describeRetentionLoss(ctx, state, current, lowered)))
	}
	if len(losses) == 0 {
		return nil
	}
	return fmt.Errorf("%w: this change of log %q %s; repeat it with --yes (confirm in the API) to accept that",
		catalog.ErrPrecondition, current.Name, strings.Join(losses, ", and "))
}

func formatRetention(retention sequencer.Retention) string {
	var limits []string
	if retention.MaxBytes != 0 {
		limits = append(limits, humanize.IBytes(retention.MaxBytes))
	}
	if retention.MaxAge != 0 {
		limits = append(limits, retention.MaxAge.String())
	}
	return strings.Join(limits, " and ")
}

// describeRetentionLoss estimates the records of log that are beyond limits.
func (s *Service) describeRetentionLoss(
	ctx context.Context, state *catalog.State, log *catalog.Log, limits sequencer.Retention,
) string {
	const unknownLoss = "may remove records, which cannot be counted while the log is unavailable"
	view := s.surveyLogs(ctx, state, []*catalog.Log{log}).viewLog(log)
	if !view.isAvailable() {
		return unknownLoss
	}
	leader := view.leader
	var gaps sequencer.Gaps
	for _, gap := range leader.Gaps {
		gaps = append(gaps, sequencer.Gap{Start: gap.Start, End: gap.End})
	}
	recordCount := gaps.CountRecords(leader.FirstOffset, leader.NextOffset)
	sizeBytes := computeLogSize(leader)
	keptCount := recordCount
	if limits.MaxBytes != 0 && sizeBytes > limits.MaxBytes {
		keptCount = uint64(float64(recordCount) * float64(limits.MaxBytes) / float64(sizeBytes))
	}
	if limits.MaxAge != 0 && recordCount > 0 {
		firstKeptOffset, err := s.cluster.FindExpiredOffset(ctx, log.ID, ids.ReplicaID(leader.ReplicaId).Node(), limits.MaxAge)
		if err != nil {
			return unknownLoss
		}
		keptCount = min(keptCount, gaps.CountRecords(firstKeptOffset, leader.NextOffset))
	}
	if keptCount == recordCount {
		return "removes no record yet"
	}
	return fmt.Sprintf("removes about %d of its %d records (%s in all) at once",
		recordCount-keptCount, recordCount, humanize.IBytes(sizeBytes))
}
