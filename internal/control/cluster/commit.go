package cluster

// This file commits changes on the catalog's leader, in the order of their arrival, so that no author
// waits for a pause of the others.

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	clusterv1 "github.com/saltmarsh/weir/api/weir/cluster/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/control/catalogsync"
	"github.com/saltmarsh/weir/internal/ids"
)

// rebaseFunc returns the delta to append to current, or nil. concurrent is the result of Cache.ListDeltasSince.
type rebaseFunc func(current *catalog.State, concurrent []*catalog.Delta) (*catalog.Delta, error)

// commitRebased commits the result of rebase on the newest catalog, unless that has another history than base. The
// cache then has the delta.
func (s *session) commitRebased(ctx context.Context, base catalog.Position, rebase rebaseFunc) error {
	if err := s.commitSlot.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.commitSlot.Release(1)
	change := &pendingChange{base: base, rebase: rebase}
	err := s.commitChanges(ctx, change)
	return cmp.Or(err, change.rebaseErr)
}

// pendingChange has the arguments of commitRebased, and the error that has excluded it from the last append.
type pendingChange struct {
	base      catalog.Position
	rebase    rebaseFunc
	rebaseErr error
}

// commitChanges commits changes in one append. It requires s.commitSlot.
func (s *session) commitChanges(ctx context.Context, changes ...*pendingChange) error {
	// An append fails only after one of a former leader, or one whose caller has given up.
	for {
		if err := s.readCatalogLog(ctx); err != nil {
			return err
		}
		committed := s.Catalog()
		current := committed
		var deltas []*catalog.Delta
		var encoded [][]byte
		for _, change := range changes {
			var delta *catalog.Delta
			// The state after the last delta is needed only by a further change.
			current = applyNewDeltas(committed, current, deltas)
			delta, change.rebaseErr = s.rebaseChange(change, committed, current, deltas)
			if delta != nil && change.rebaseErr == nil {
				deltas, encoded = append(deltas, delta), append(encoded, delta.Encode())
			}
		}
		if len(deltas) == 0 {
			return nil
		}
		isCommitted, err := s.appendDeltas(ctx, committed.Position(), encoded...)
		if err != nil {
			return err
		}
		if isCommitted {
			return s.catalog.ApplyDeltas(committed.Position(), encoded)
		}
	}
}

// applyNewDeltas returns the state after committed and deltas. current is that after some of them.
func applyNewDeltas(committed, current *catalog.State, deltas []*catalog.Delta) *catalog.State {
	if pending := deltas[current.Version-committed.Version:]; len(pending) > 0 {
		return current.Apply(pending...)
	}
	return current
}

// rebaseChange returns the delta of change for current, which uncommitted produces from committed, or nil.
func (s *session) rebaseChange(change *pendingChange, committed, current *catalog.State, uncommitted []*catalog.Delta) (*catalog.Delta, error) {
	if committed.HistoryID() != change.base.HistoryID {
		return nil, nil
	}
	if committed.Version < change.base.Version {
		return nil, catalogsync.ErrOtherHistory
	}
	concurrent, err := s.catalog.ListDeltasBetween(change.base, committed.Position())
	if err != nil {
		return nil, err
	}
	if concurrent != nil {
		concurrent = append(concurrent, uncommitted...)
	}
	return change.rebase(current, concurrent)
}

// commitProposal answers a ProposeDeltaRequest for delta. It is idempotent.
func (s *session) commitProposal(
	ctx context.Context, base catalog.Position, delta *catalog.Delta, sizeBytes int, condition *clusterv1.DeltaCondition,
) (bool, error) {
	var committed bool
	err := s.commitInGroup(ctx, base, sizeBytes, func(current *catalog.State, concurrent []*catalog.Delta) (*catalog.Delta, error) {
		committed = false
		if concurrent == nil && condition.IsRetry {
			return nil, fmt.Errorf("%w: node %s lacks the deltas since version %d", ErrUnavailable, s.Name(), base.Version)
		}
		if concurrent == nil {
			return nil, nil
		}
		if index := slices.IndexFunc(concurrent, func(other *catalog.Delta) bool { return other.Nonce == delta.Nonce }); index >= 0 {
			committed = !concurrent[index].IsEmpty()
			return nil, nil
		}
		rebased, isValid := current.Rebase(*delta,
			catalog.Condition{NextLogID: ids.LogID(condition.NextLogId), TokenHash: condition.TokenHash}, concurrent)
		if isValid {
			committed = true
			return &rebased, nil
		}
		// The conflict may have ended when an earlier attempt arrives. An empty delta with its nonce refuses it.
		if condition.IsRetry {
			return &catalog.Delta{Nonce: delta.Nonce}, nil
		}
		return nil, nil
	})
	return err == nil && committed && s.Catalog().HistoryID() == base.HistoryID, err
}

// commitOnVersion answers a ProposeDeltaRequest without a condition.
func (s *session) commitOnVersion(ctx context.Context, base catalog.Position, encoded []byte) (committed bool, err error) {
	if err := s.commitSlot.Acquire(ctx, 1); err != nil {
		return false, err
	}
	defer s.commitSlot.Release(1)
	return s.appendDeltas(ctx, base, encoded)
}
