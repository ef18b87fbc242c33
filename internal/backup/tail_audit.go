package backup

// This file notices that the store has lost or damaged a tail object which this process has uploaded. A leader relies on no others:
// it replaces those of a former leader or process after inheritedTailAge.

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/saltmarsh/weir/internal/backup/bucket"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/objectstore"
)

const (
	// A node lists its tail objects every minTailAuditInterval, or every tailAuditIntervalPerObject for each that it expects.
	minTailAuditInterval       = 30 * time.Second
	tailAuditIntervalPerObject = 250 * time.Millisecond
	// tailReadAge is the age at which a node reads a tail object back, unless segment objects cover it by then.
	tailReadAge = 30 * time.Second
)

type ownTail struct {
	name       string
	uploadTime time.Time
	// ends is nil once the object has been read back.
	ends []rangeEnd
}

type rangeEnd struct {
	log  ids.LogID
	mark sequencer.UploadMark
}

// ownTailQueue passes the acknowledged tail objects to the audit.
type ownTailQueue struct {
	mutex sync.Mutex
	tails []ownTail
}

func (q *ownTailQueue) addTail(name string, ranges []tailRange) {
	tail := ownTail{name: name, uploadTime: time.Now(), ends: make([]rangeEnd, len(ranges))}
	for index, r := range ranges {
		tail.ends[index] = rangeEnd{r.capture.log, r.mark}
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.tails = append(q.tails, tail)
	// The ends only save a read, so they do not pile up while the audit waits for the store.
	if index := len(q.tails) - maxTailsWithEnds; index >= 0 {
		q.tails[index].ends = nil
	}
}

// maxTailsWithEnds exceeds the objects of a busy node within tailReadAge.
const maxTailsWithEnds = 512

// takeDueTail returns false unless the oldest object has reached tailReadAge.
func (q *ownTailQueue) takeDueTail() (tail ownTail, found bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.tails) == 0 || time.Since(q.tails[0].uploadTime) < tailReadAge {
		return tail, false
	}
	tail, q.tails[0], q.tails = q.tails[0], ownTail{}, q.tails[1:]
	return tail, true
}

// tailAuditor is the state of one goroutine.
type tailAuditor struct {
	*Service
	// expected has the objects that have left the queue, and that the collector cannot have deleted yet.
	expected []ownTail
	listTime time.Time
	// hasLostTail lasts until the replacements are requested.
	hasLostTail bool
}

// newTailAudit returns a job that replaces a lost or damaged tail object for each log that may have had a range in it.
func (s *Service) newTailAudit() func(context.Context, *bucket.Bucket) error {
	return (&tailAuditor{Service: s, listTime: time.Now()}).auditTails
}

func (a *tailAuditor) auditTails(ctx context.Context, target *bucket.Bucket) error {
	a.expected = slices.DeleteFunc(a.expected, func(tail ownTail) bool { return time.Since(tail.uploadTime) >= bucket.SegmentAge })
	a.readNewTails(ctx, target)
	if len(a.expected) > 0 && time.Since(a.listTime) >= max(minTailAuditInterval, time.Duration(len(a.expected))*tailAuditIntervalPerObject) {
		a.listTime = time.Now()
		a.listTails(ctx, target)
	}
	if a.hasLostTail {
		if err := a.checkIdentity(ctx); err != nil {
			return err
		}
		a.hasLostTail = false
		a.replaceTails(a.progress.listLogs())
	}
	a.requestInheritedTails()
	return a.repeatRequestedTails(ctx, target)
}

// readNewTails ends at a failure of the store, which the other jobs report.
func (a *tailAuditor) readNewTails(ctx context.Context, target *bucket.Bucket) {
	isNeeded := func(end rangeEnd) bool { return end.mark.IsAfter(a.progress.getProgress(end.log).uploads.Segment) }
	for endTime := time.Now().Add(tailInterval); time.Now().Before(endTime); {
		tail, found := a.ownTails.takeDueTail()
		if !found {
			return
		} else if tail.ends != nil && !slices.ContainsFunc(tail.ends, isNeeded) {
			continue
		}
		tail.ends = nil
		a.expected = append(a.expected, tail)
		if !a.readTail(ctx, target, len(a.expected)-1) {
			return
		}
	}
}

// readTail reads a.expected[index], and removes it if it is lost or damaged.
func (a *tailAuditor) readTail(ctx context.Context, target *bucket.Bucket, index int) (hasAnswer bool) {
	name := a.expected[index].name
	err := target.VerifyTail(ctx, name)
	if bucket.IsDamage(err) || errors.Is(err, objectstore.ErrNotFound) {
		a.recordLoss(name, err)
		a.expected = slices.Delete(a.expected, index, index+1)
		return true
	}
	return err == nil
}

// listTails finds the lost objects, and reads a random one of the others again.
func (a *tailAuditor) listTails(ctx context.Context, target *bucket.Bucket) {
	isListed, err := target.ListNodeTails(ctx, a.member.NodeID())
	if err != nil {
		return // The other jobs report a store that does not answer.
	}
	a.expected = slices.DeleteFunc(a.expected, func(tail ownTail) bool {
		if !isListed[tail.name] {
			a.recordLoss(tail.name, objectstore.ErrNotFound)
		}
		return !isListed[tail.name]
	})
	if len(a.expected) > 0 {
		a.readTail(ctx, target, rand.IntN(len(a.expected)))
	}
}

func (a *tailAuditor) recordLoss(name string, err error) {
	if !a.hasLostTail {
		a.logger.Warn("uploading recent records again, because a tail object is lost or damaged", "object", name, "error", err)
	}
	a.hasLostTail = true
}
