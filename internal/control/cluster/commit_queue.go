package cluster

// This file is the group commit of the catalog's leader: the proposals that arrive during one append share the next.

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/saltmarsh/weir/internal/control/catalog"
)

// queuedChange is one call of commitInGroup. session.commitSlot guards isDone and err.
type queuedChange struct {
	pendingChange
	sizeBytes int
	isDone    bool
	err       error
}

// maxGroupBytes ends a group, unless that has only one change.
const maxGroupBytes = 256 << 10

// commitQueue has the changes that wait for session.commitSlot. It is goroutine-safe.
type commitQueue struct {
	mutex   sync.Mutex
	changes []*queuedChange
}

func (q *commitQueue) addChange(change *queuedChange) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.changes = append(q.changes, change)
}

func (q *commitQueue) removeChange(change *queuedChange) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.changes = slices.DeleteFunc(q.changes, func(other *queuedChange) bool { return other == change })
}

// takeGroup removes the oldest changes.
func (q *commitQueue) takeGroup() (group []*queuedChange) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	count := 0
	for sizeBytes := 0; count < len(q.changes); count++ {
		sizeBytes += q.changes[count].sizeBytes
		if count > 0 && sizeBytes > maxGroupBytes {
			break
		}
	}
	group = slices.Clone(q.changes[:count])
	q.changes = slices.Delete(q.changes, 0, count)
	return group
}

// commitInGroup is commitRebased for a delta of about sizeBytes that may share its append with others. rebase must be idempotent,
// because it also sees their deltas before they commit. After an error it may still run.
func (s *session) commitInGroup(ctx context.Context, base catalog.Position, sizeBytes int, rebase rebaseFunc) error {
	change := &queuedChange{pendingChange: pendingChange{base: base, rebase: rebase}, sizeBytes: sizeBytes}
	s.commitQueue.addChange(change)
	defer s.commitQueue.removeChange(change)
	if err := s.commitSlot.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.commitSlot.Release(1)
	// The slot is granted in the order of arrival, so the members of a group return before the next one begins.
	for !change.isDone {
		s.commitGroup(ctx, s.commitQueue.takeGroup())
	}
	return change.err
}

// commitGroup requires s.commitSlot.
func (s *session) commitGroup(ctx context.Context, group []*queuedChange) {
	changes := make([]*pendingChange, len(group))
	for index, change := range group {
		changes[index] = &change.pendingChange
	}
	err := s.commitChanges(ctx, changes...)
	if err != nil && ctx.Err() != nil {
		err = fmt.Errorf("%w: the call that committed the change has ended: %w", ErrUnavailable, err)
	}
	for _, change := range group {
		change.err = cmp.Or(err, change.rebaseErr)
		change.isDone = true
	}
}
