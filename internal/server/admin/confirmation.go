package admin

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
)

// checkLosslessUpdate returns an ErrPrecondition that states the loss if the change from current to updated removes
// records at once, or all redundancy.
func (s *Service) checkLosslessUpdate(ctx context.Context, state *catalog.State, current, updated *catalog.Log) error {
	var losses []string
	if updated.ReplicaCount == 1 && current.ReplicaCount > 1 {
		losses = append(losses, fmt.Sprintf("removes %d of %d replicas, so that one disk failure loses every record",
			current.ReplicaCount-1, current.ReplicaCount))
	}
	former, next := getKnownRetention(state, current), getKnownRetention(state, updated)
	tightened := catalog.Settings{
		RetentionBytes: selectTightenedLimit(former.MaxBytes, next.MaxBytes),
		RetentionAge:   selectTightenedLimit(former.MaxAge, next.MaxAge),
	}
	if loss := s.describeRetentionLoss(ctx, state, current, tightened); loss != "" {
		losses = append(losses, loss)
	}
	if len(losses) == 0 {
		return nil
	}
	return fmt.Errorf("%w: this change of log %q %s; repeat it with --yes (confirm in the API) to accept that",
		catalog.ErrPrecondition, current.Name, strings.Join(losses, ", and "))
}

// getKnownRetention omits the inherited limits of log, in place of which the log itself may have any higher ones.
func getKnownRetention(state *catalog.State, log *catalog.Log) (retention sequencer.Retention) {
	inherited := state.GetInheritedLimits(log)
	if inherited&sequencer.LimitMaxBytes == 0 {
		retention.MaxBytes = log.Settings.RetentionBytes
	}
	if inherited&sequencer.LimitMaxAge == 0 {
		retention.MaxAge = log.Settings.RetentionAge
	}
	return retention
}

// selectTightenedLimit returns updated if it is stricter than current, and otherwise zero, which is no limit.
func selectTightenedLimit[T uint64 | time.Duration](current, updated T) T {
	if current != 0 && updated >= current {
		return 0
	}
	return updated
}

// describeRetentionLoss returns "" if no record of log is beyond limits.
func (s *Service) describeRetentionLoss(
	ctx context.Context, state *catalog.State, log *catalog.Log, limits catalog.Settings,
) string {
	const unknownLoss = "may remove records, which cannot be counted while the log is unavailable"
	if limits == (catalog.Settings{}) {
		return ""
	}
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
	sizeBytes := leader.StoredBytes + leader.CommittedBytes - min(leader.AppliedBytes, leader.CommittedBytes)
	keptCount := recordCount
	if limits.RetentionBytes != 0 && sizeBytes > limits.RetentionBytes {
		keptCount = uint64(float64(recordCount) * float64(limits.RetentionBytes) / float64(sizeBytes))
	}
	if limits.RetentionAge != 0 && recordCount > 0 {
		firstKeptOffset, err := s.cluster.FindExpiredOffset(ctx, log.ID, ids.ReplicaID(leader.ReplicaId).Node(),
			limits.RetentionAge)
		if err != nil {
			return unknownLoss
		}
		keptCount = min(keptCount, gaps.CountRecords(firstKeptOffset, leader.NextOffset))
	}
	if keptCount == recordCount {
		return ""
	}
	return fmt.Sprintf("removes about %d of its %d records (%s in all) at once",
		recordCount-keptCount, recordCount, humanize.IBytes(sizeBytes))
}
