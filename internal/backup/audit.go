package backup

// This file finds the segment and key objects that the store has lost or damaged after it acknowledged them, and replaces them from the local replicas.
// Its pace is a fixed rate of requests, so a small cluster finds a loss within minutes, and a node of 5,000 replicas within a week.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/saltmarsh/weir/internal/backup/bucket"
	"github.com/saltmarsh/weir/internal/backup/objectsource"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/node"
	"github.com/saltmarsh/weir/internal/storage/engine"
	"github.com/saltmarsh/weir/internal/storage/objectstore"
	"github.com/saltmarsh/weir/internal/storage/store"
)

// segmentAuditInterval is how often a node checks the segment objects of its next replica.
const segmentAuditInterval = 2 * time.Minute

// auditor is the state of the audit. One goroutine owns it.
type auditor struct {
	*Service
	segmentTime time.Time
	lastLog     ids.LogID
	// failures has the logs whose last audit has failed. One of them is repeated with each further log.
	failures map[ids.LogID]error
	// reuploads has the led logs with catalog.Log.NeedsReupload whose lost objects this node has replaced.
	reuploads map[ids.LogID]reupload
}

func (s *Service) newAudit() func(context.Context, *bucket.Bucket) error {
	a := &auditor{Service: s, segmentTime: time.Now(), failures: map[ids.LogID]error{}, reuploads: map[ids.LogID]reupload{}}
	return a.runDueAudits
}

func (a *auditor) runDueAudits(ctx context.Context, target *bucket.Bucket) error {
	local := a.member.Node()
	if local == nil {
		return nil
	}
	if time.Since(a.segmentTime) >= segmentAuditInterval {
		a.segmentTime = time.Now()
		for _, log := range a.selectLogs(local) {
			_ = a.auditLog(ctx, local, target, log, false) // The other jobs report a store that does not answer.
		}
	}
	for log := range a.repairRequests.Range {
		a.repairRequests.Delete(log)
		if err := a.auditLog(ctx, local, target, log.(ids.LogID), true); errors.Is(err, objectstore.ErrUnknown) {
			a.repairRequests.Store(log, true)
			break
		}
	}
	if err := a.reuploadLogs(ctx, local, target); err != nil {
		return err
	} else if len(a.failures) > 0 {
		return a.failures[slices.Min(slices.Collect(maps.Keys(a.failures)))]
	}
	return nil
}

// auditLog updates a.failures. isWhole makes it read every object whose content the replica has.
func (a *auditor) auditLog(ctx context.Context, local *node.Node, target *bucket.Bucket, log ids.LogID, isWhole bool) error {
	delete(a.failures, log)
	err := errors.Join(a.auditSegments(ctx, local, target, log, isWhole), a.auditKeys(ctx, local, target, log, isWhole))
	if objectsource.IsLoss(err) && !errors.Is(err, objectstore.ErrUnknown) {
		a.failures[log] = fmt.Errorf("log_id=%d: %w", log, err)
	}
	return err
}

// selectLogs returns the next replica that has segment objects, and any that has failed.
func (a *auditor) selectLogs(local *node.Node) (logs []ids.LogID) {
	var first, next ids.LogID
	for log := range local.IterateLogs {
		if history, err := local.GetLocalHistory(log); err != nil || history.UploadedByte == 0 {
			continue
		}
		first = min(cmp.Or(first, log), log)
		if log > a.lastLog {
			next = min(cmp.Or(next, log), log)
		}
	}
	a.lastLog = cmp.Or(next, first)
	for log := range a.failures {
		logs = append(logs, log)
		break
	}
	if a.lastLog != 0 && !slices.Contains(logs, a.lastLog) {
		logs = append(logs, a.lastLog)
	}
	return logs
}

// auditSegments lists all segment objects of log, and reads those of a random local segment, or of all if isWhole.
func (a *auditor) auditSegments(ctx context.Context, local *node.Node, target *bucket.Bucket, log ids.LogID, isWhole bool) error {
	history, err := local.GetLocalHistory(log)
	if err != nil {
		return err
	}
	if err := a.auditLocalRecords(ctx, local, target, log, &history, isWhole); err != nil || !history.HasEvictedRecords() {
		return err
	}
	locations, err := a.tiering.listLocations(ctx, log)
	if err == nil && len(locations) > 0 && locations[0].FirstOffset < history.Extent.Start.Offset {
		err = a.tiering.CheckListing(ctx, locations, store.Extent{End: history.Extent.Start})
	}
	if err != nil {
		return fmt.Errorf("records below offset %d are on neither this node's disk nor in an intact object: %w", history.Extent.Start.Offset, err)
	}
	return nil
}

func (a *auditor) auditLocalRecords(
	ctx context.Context, local *node.Node, target *bucket.Bucket, log ids.LogID, history *engine.LocalHistory, isWhole bool,
) error {
	locations, err := a.listOwnLocations(ctx, local, log)
	if err != nil {
		return err
	}
	stored := history.Extent.Subtract(history.Missing)
	startByte, endByte := stored[len(stored)-1].Start.Byte, min(findUploadedByte(locations), history.Extent.End.Byte)
	if startByte >= endByte {
		return nil
	}
	replacedBytes := a.tiering.replacedBytes.Load()
	_, err = a.secureSegment(ctx, local, locations, log, startByte+rand.Uint64N(endByte-startByte), endByte)
	for err == nil && startByte < endByte {
		if !isWhole {
			startByte, err = a.tiering.FindGap(ctx, locations, startByte, endByte)
		}
		if err == nil && startByte < endByte {
			startByte, err = a.secureSegment(ctx, local, locations, log, startByte, endByte)
		}
	}
	isReplaced := a.tiering.replacedBytes.Load() != replacedBytes
	if err != nil || (!isWhole && !isReplaced) {
		return err
	}
	// The lost object may have had the latest checkpoint. For a log with tail objects, a repair has requested the next one.
	c, err := captureLog(local, log)
	if c == nil || c.committed.Segment.Byte < endByte || (!isReplaced && c.committed.HasUncoveredTail()) {
		return err
	}
	return errors.Join(a.uploadStateAgain(ctx, local, target, c))
}

// secureSegment is secureRange for the retained frames before endByte of the local segment that has streamByte. It returns their end.
func (a *auditor) secureSegment(
	ctx context.Context, local *node.Node, locations []objectsource.Location, log ids.LogID, streamByte, endByte uint64,
) (uint64, error) {
	extent, err := findRetainedExtent(local, log, locations[0].FirstOffset, streamByte, endByte)
	if err == nil {
		err = a.secureRange(ctx, local, locations, extent)
	}
	return extent.End.Byte, err
}
