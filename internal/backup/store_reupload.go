package backup

// This file uploads the logs again after 'weir backup init'. The catalog has the logs that are left, so a restart or another leader
// continues.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"time"

	"github.com/saltmarsh/weir/internal/backup/bucket"
	"github.com/saltmarsh/weir/internal/backup/objectsource"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/node"
	"github.com/saltmarsh/weir/internal/storage/objectstore"
)

// reupload ends once the segment objects have the checkpoint of index, which replaces the lost tail objects.
type reupload struct {
	// entry and term are those from its start. Another 'weir backup init' replaces the entry.
	entry       *catalog.Log
	term, index uint64
}

// reuploadLogs starts the logs that fit into a round, and clears catalog.Log.NeedsReupload for those that have ended.
func (a *auditor) reuploadLogs(ctx context.Context, local *node.Node, target *bucket.Bucket) (logErr error) {
	state, self := a.member.Catalog(), a.member.NodeID()
	var entries []*catalog.Log
	for _, entry := range state.LogsOn(self) {
		if entry.NeedsReupload && !entry.Deleting && local.Leader(entry.ID) == self {
			entries = append(entries, entry)
		}
	}
	if len(entries) == 0 {
		clear(a.reuploads)
		return nil
	}
	led := a.listLedLogs(local)
	maps.DeleteFunc(a.reuploads, func(log ids.LogID, r reupload) bool { return r.entry != state.Log(log) || r.term != led[log].term })
	endTime := time.Now().Add(tailInterval)
	for _, entry := range entries {
		status, isLed := led[entry.ID]
		if _, isStarted := a.reuploads[entry.ID]; isStarted || !isLed || !time.Now().Before(endTime) {
			continue
		}
		if err := a.startReupload(ctx, local, target, entry, status); err != nil {
			logErr = cmp.Or(logErr, fmt.Errorf("log_id=%d: %w", entry.ID, err))
		}
	}
	return cmp.Or(a.finishReuploads(ctx), logErr)
}

// startReupload adds the log to a.reuploads once the objects up to its segment mark are back. The records that only lost objects had
// cannot be, and stay in a.failures.
func (a *auditor) startReupload(ctx context.Context, local *node.Node, target *bucket.Bucket, entry *catalog.Log, status ledLog) error {
	c, err := captureLog(local, entry.ID)
	if c == nil {
		// An empty log has no history, and so no object, until its first append.
		if err == nil && status.nextOffset == 0 {
			a.reuploads[entry.ID] = reupload{entry: entry, term: status.term}
		}
		return err
	}
	if history, err := local.GetLocalHistory(entry.ID); err != nil {
		return err
	} else if len(history.Missing) > 0 {
		return fmt.Errorf("the leader has yet to fetch the records from offset %d", history.Missing[0].Start.Offset)
	}
	err = a.auditLog(ctx, local, target, entry.ID, true)
	if err != nil && (!objectsource.IsLoss(err) || errors.Is(err, objectstore.ErrUnknown)) {
		return err
	}
	started := reupload{entry: entry, term: status.term}
	if progress := a.progress.addCapture(c); progress.isCopying() {
		if _, err := a.repeatTails(ctx, target, []ids.LogID{entry.ID}); err != nil {
			return err
		}
	} else {
		started.index = c.mark.Index
		a.progress.updateProgress(c.log, c.history, func(p *logProgress) { p.requestedIndex = max(p.requestedIndex, started.index) })
		a.requestSegments()
	}
	a.reuploads[entry.ID] = started
	return nil
}

func (a *auditor) finishReuploads(ctx context.Context) error {
	var finished []*catalog.Log
	for log, r := range a.reuploads {
		if a.progress.getProgress(log).uploads.Segment.Index >= r.index && len(finished) < catalog.MaxLogsPerDelta {
			finished = append(finished, r.entry)
		}
	}
	if len(finished) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, tailInterval)
	defer cancel()
	_, err := a.member.UpdateCatalog(ctx, func(state *catalog.State) (delta catalog.Delta, _ error) {
		for _, entry := range finished {
			if state.Log(entry.ID) == entry {
				cleared := *entry
				cleared.NeedsReupload = false
				delta.PutLogs = append(delta.PutLogs, cleared)
			}
		}
		return delta, nil
	})
	return err
}

// needsReupload is catalog.Log.NeedsReupload, or false for an unknown log.
func (s *Service) needsReupload(log ids.LogID) bool {
	entry := s.member.Catalog().Log(log)
	return entry != nil && entry.NeedsReupload
}
