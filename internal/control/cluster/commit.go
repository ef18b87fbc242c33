package cluster

// This file commits changes on the catalog's leader, one at a time and in the order of their arrival, so that no author
// waits for a pause of the others.

import (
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
	// An append fails only after one of a former leader, or one whose caller has given up.
	for {
		if err := s.readCatalogLog(ctx); err != nil {
			return err
		}
		current, concurrent, err := s.catalog.ListDeltasSince(base)
		if err != nil || current.HistoryID() != base.HistoryID {
			return err
		}
		if current.Version < base.Version {
			return catalogsync.ErrOtherHistory
		}
		delta, err := rebase(current, concurrent)
		if err != nil || delta == nil {
			return err
		}
		encoded := delta.Encode()
		committed, err := s.appendDelta(ctx, current.Position(), encoded)
		if err != nil {
			return err
		}
		if committed {
			return s.catalog.ApplyDeltas(current.Position(), [][]byte{encoded})
		}
	}
}

// commitProposal answers a ProposeDeltaRequest for delta. It is idempotent.
func (s *session) commitProposal(
	ctx context.Context, base catalog.Position, delta *catalog.Delta, condition *clusterv1.DeltaCondition,
) (committed bool, err error) {
	err = s.commitRebased(ctx, base, func(current *catalog.State, concurrent []*catalog.Delta) (*catalog.Delta, error) {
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
	return committed && err == nil && s.Catalog().HistoryID() == base.HistoryID, err
}

// commitOnVersion answers a ProposeDeltaRequest without a condition.
func (s *session) commitOnVersion(ctx context.Context, base catalog.Position, encoded []byte) (committed bool, err error) {
	if err := s.commitSlot.Acquire(ctx, 1); err != nil {
		return false, err
	}
	defer s.commitSlot.Release(1)
	return s.appendDelta(ctx, base, encoded)
}
