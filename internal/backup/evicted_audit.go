package backup

// This file reads the objects of the records that a replica has evicted. It replaces a lost or damaged one from another replica, and
// otherwise reports it until it is back.

import (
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
	"github.com/saltmarsh/weir/internal/storage/objectstore"
	"github.com/saltmarsh/weir/internal/storage/query"
	"github.com/saltmarsh/weir/internal/storage/store"
)

const (
	// A node reads one object every tailInterval, but on average at most evictedAuditBytesPerSecond.
	evictedAuditBytesPerSecond = 2 << 20
	// A node begins its first pass segmentAuditInterval after its start, and each further one evictedAuditInterval after the last began.
	evictedAuditInterval = time.Hour
)

// auditCursor names the object that has the record at offset or, unless that is expired, the frame at a position that is not zero.
type auditCursor struct {
	position store.Position
	offset   uint64
}

// evictedLoss is an object that a read or the audit could not use. err is nil until the audit has confirmed that.
type evictedLoss struct {
	cursor auditCursor
	err    error
}

// evictedAuditor is the state of the job. One goroutine owns it.
type evictedAuditor struct {
	*Service
	// remaining has the logs that the pass has yet to finish, and cursor is the next object of the first.
	remaining          []ids.LogID
	cursor             auditCursor
	passTime, readTime time.Time
	losses             map[ids.LogID]evictedLoss
	// lastLoss is the log whose loss was examined last.
	lastLoss ids.LogID
}

func (s *Service) newEvictedAudit() func(context.Context, *bucket.Bucket) error {
	a := &evictedAuditor{Service: s, passTime: time.Now().Add(segmentAuditInterval), losses: map[ids.LogID]evictedLoss{}}
	return a.runRound
}

// RunQuery implements fetcher.Source. The audit examines next an object that has failed a query.
func (t *Tiering) RunQuery(ctx context.Context, log ids.LogID, q query.Query) (query.Answer, error) {
	answer, err := t.Source.RunQuery(ctx, log, q)
	if isObjectLoss(err) && t.IsEvicted(log, q.GetStartOffset()) {
		t.failedReads.Store(log, q.GetStartOffset())
	}
	return answer, err
}

func isObjectLoss(err error) bool {
	return objectsource.IsLoss(err) && !errors.Is(err, objectstore.ErrUnknown)
}

func (a *evictedAuditor) runRound(ctx context.Context, _ *bucket.Bucket) error {
	local := a.member.Node()
	if local == nil {
		return nil
	}
	a.tiering.failedReads.Range(func(key, offset any) bool {
		a.tiering.failedReads.Delete(key)
		if log := key.(ids.LogID); a.losses[log].err == nil {
			a.losses[log] = evictedLoss{cursor: auditCursor{offset: offset.(uint64)}}
		}
		return true
	})
	a.examineNextLoss(ctx, local)
	a.advancePass(ctx, local)
	for _, log := range slices.Sorted(maps.Keys(a.losses)) {
		if err := a.losses[log].err; err != nil {
			return fmt.Errorf("log_id=%d: %w", log, err)
		}
	}
	return nil
}

// examineNextLoss reads the object of one loss again. The other jobs report a store that does not answer.
func (a *evictedAuditor) examineNextLoss(ctx context.Context, local *node.Node) {
	logs := slices.Sorted(maps.Keys(a.losses))
	if len(logs) == 0 {
		return
	}
	index, _ := slices.BinarySearch(logs, a.lastLoss+1)
	log := logs[index%len(logs)]
	a.lastLoss = log
	cursor := a.losses[log].cursor
	if _, err := a.auditObject(ctx, local, log, cursor); err == nil {
		delete(a.losses, log)
	} else if isObjectLoss(err) {
		a.losses[log] = evictedLoss{cursor: cursor, err: err}
	}
}

// advancePass reads the next object, if that is due.
func (a *evictedAuditor) advancePass(ctx context.Context, local *node.Node) {
	now := time.Now()
	if len(a.remaining) == 0 && !now.Before(a.passTime) {
		for log := range local.IterateLogs {
			if history, err := local.GetLocalHistory(log); err == nil && history.HasEvictedRecords() {
				a.remaining, a.passTime = append(a.remaining, log), now.Add(evictedAuditInterval)
			}
		}
		// A node that restarts often must not always begin with the same logs.
		rand.Shuffle(len(a.remaining), func(i, j int) { a.remaining[i], a.remaining[j] = a.remaining[j], a.remaining[i] })
		if len(a.remaining) == 0 {
			a.passTime = now.Add(segmentAuditInterval)
		}
	}
	if len(a.remaining) == 0 || now.Before(a.readTime) {
		return
	}
	log := a.remaining[0]
	read, err := a.auditObject(ctx, local, log, a.cursor)
	if isObjectLoss(err) {
		a.losses[log] = evictedLoss{cursor: a.cursor, err: err}
	} else if errors.Is(err, objectstore.ErrUnknown) {
		return
	}
	a.cursor = auditCursor{position: read.End}
	a.readTime = now.Add(time.Duration(read.End.Byte-read.Start.Byte) * time.Second / evictedAuditBytesPerSecond)
	if read == (store.Extent{}) {
		a.remaining = a.remaining[1:]
	}
}

// auditObject reads the evicted frames that one object has from cursor on, and returns their extent. That is zero after a failure, and
// if the replica has evicted none of them.
func (a *evictedAuditor) auditObject(ctx context.Context, local *node.Node, log ids.LogID, cursor auditCursor) (store.Extent, error) {
	history, err := local.GetLocalHistory(log)
	end := history.Extent.Start
	if err != nil || !history.HasEvictedRecords() || cursor.position.Byte >= end.Byte || cursor.offset >= end.Offset {
		return store.Extent{}, nil //nolint:nilerr // The replica has been removed.
	}
	locations, err := a.listOwnLocations(ctx, local, log)
	// The origin of a restored log has the frames after those of its own objects.
	if err != nil || findUploadedByte(locations) < end.Byte || locations[0].FirstOffset >= end.Offset {
		return store.Extent{}, err
	}
	read := store.Extent{Start: cursor.position}
	offset := max(cursor.position.Offset, cursor.offset, locations[0].FirstOffset)
	if read.Start.Byte == 0 || read.Start.Offset < offset {
		read.Start, err = a.tiering.FindObjectStart(ctx, locations, offset)
	}
	if err == nil {
		read.End, err = a.checkOrReplaceObject(ctx, local, locations, read.Start, end.Byte)
	}
	if err != nil {
		return store.Extent{}, fmt.Errorf("records from offset %d on are on neither this node's disk nor in an intact object: %w", offset, err)
	}
	return read, nil
}

// checkOrReplaceObject is objectsource.Source.CheckObject. It first replaces a lost or damaged object, if another replica has its frames.
func (s *Service) checkOrReplaceObject(
	ctx context.Context, local *node.Node, locations []objectsource.Location, from store.Position, endByte uint64,
) (store.Position, error) {
	end, err := s.tiering.CheckObject(ctx, locations, from, endByte)
	if !isObjectLoss(err) || s.checkIdentity(ctx) != nil || s.uploadAgain(ctx, local.FetchFrames, locations, from, endByte) != nil {
		return end, err
	}
	s.logger.Warn("uploaded another replica's records, whose object was lost or damaged", "log", locations[0].Log, "offset", from.Offset, "error", err)
	return s.tiering.CheckObject(ctx, locations, from, endByte)
}
