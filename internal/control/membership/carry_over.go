package membership

// This file keeps the result of catalog.State.BuildCarryOver where no reconciler can commit it.

import (
	"context"

	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/control/catalogsync"
)

// loadReplacedCatalog returns the durable copy if state replaces its history, or else nil.
func (m *Member) loadReplacedCatalog(state *catalog.State) (*catalog.State, error) {
	saved, err := m.config.DurableCopy.Load()
	if catalogsync.IsDamageError(err) {
		return nil, nil
	}
	if err != nil || saved.ClusterID != state.ClusterID || saved.HistoryID() >= state.HistoryID() {
		return nil, err
	}
	return saved, nil
}

// commitCarryOver must succeed before state, the answer to a join, replaces the durable copy.
func (m *Member) commitCarryOver(ctx context.Context, state *catalog.State) error {
	replaced, err := m.loadReplacedCatalog(state)
	for replaced != nil && err == nil && !new(state.BuildCarryOver(replaced)).IsEmpty() {
		m.config.Cache.InstallState(state) // The client finds the catalog's leader there.
		state, err = m.config.Client.UpdateCatalog(ctx, func(newest *catalog.State) (catalog.Delta, error) {
			return newest.BuildCarryOver(replaced), nil
		})
	}
	return err
}

// applyCarryOver returns state with the carry-over applied. state must begin a history that no other node has seen. Its
// only voter starts after the carry-over, and so could not commit it.
func (m *Member) applyCarryOver(state *catalog.State) (*catalog.State, error) {
	replaced, err := m.loadReplacedCatalog(state)
	if replaced == nil {
		return state, err
	}
	for delta := state.BuildCarryOver(replaced); !delta.IsEmpty(); delta = state.BuildCarryOver(replaced) {
		state = state.Apply(&delta)
	}
	return state, nil
}
