package cluster

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/control/catalogsync"
	"github.com/saltmarsh/weir/internal/control/membership"
	"github.com/saltmarsh/weir/internal/node"
	"github.com/saltmarsh/weir/internal/sys/timer"
)

// checkReplacement returns node.ErrStateLost if another disk has this node's name, and either no log refers to this
// node's ID any more, or that disk is a later one in this data directory. Otherwise a replaced node keeps serving,
// because a log may have no majority without it.
func (s *session) checkReplacement(state *catalog.State) error {
	id := s.identity.NodeID
	successor := state.NodeByName(s.identity.Name)
	if successor == nil || (state.Node(id) != nil && !s.member.HasLaterDisk(state)) {
		return nil
	}
	return fmt.Errorf("%w: node ID %d has been replaced by %d", node.ErrStateLost, id, successor.ID)
}

// isNameReused reports whether this node was removed from state, and a join under its name would be refused.
func (s *session) isNameReused(state *catalog.State) bool {
	self := &catalog.Node{Name: s.identity.Name, DiskID: s.identity.DiskID, Address: s.config.Address}
	diskIDs := slices.AppendSeq([]string{self.DiskID}, maps.Values(s.identity.FormerDisks))
	return !s.member.HasLaterDisk(state) && membership.CheckNameReuse(state, self, diskIDs) != nil
}

// reinstateNode takes this node's name back from a successor that does not run, such as one that a start without the
// data volume has created. The successor becomes the replaced node. A successor that runs keeps the name.
func (s *session) reinstateNode(ctx context.Context) error {
	isReplaced := func() bool { return s.findSuccessor(s.Catalog()) != nil }
	for s.catalog.Changed.WaitUntil(ctx, isReplaced) == nil {
		_, err := s.UpdateCatalog(ctx, func(state *catalog.State) (catalog.Delta, error) {
			return s.planReinstatement(ctx, state)
		})
		if errors.Is(err, catalog.ErrAlreadyExists) {
			s.logger.Warn("this node has been replaced; it serves until its replicas have moved", "reason", err)
			break
		}
		if err == nil {
			s.logger.Info("this disk has its node name back", "node_id", s.identity.NodeID)
		}
		if !timer.Wait(ctx, catalogsync.RetryDelay) {
			break
		}
	}
	return nil
}

// findSuccessor returns the node in another data directory that has this node's name, if this node is replaced.
func (s *session) findSuccessor(state *catalog.State) *catalog.Node {
	self := state.Node(s.identity.NodeID)
	if self == nil || self.State != catalog.NodeReplaced || s.member.HasLaterDisk(state) {
		return nil
	}
	return state.NodeByName(self.Name)
}

func (s *session) planReinstatement(ctx context.Context, state *catalog.State) (catalog.Delta, error) {
	successor := s.findSuccessor(state)
	if successor == nil {
		return catalog.Delta{}, nil
	}
	if err := s.member.CheckAbsent(ctx, successor, s.config.Address); err != nil {
		return catalog.Delta{}, err
	}
	reinstated := *state.Node(s.identity.NodeID)
	replaced := *successor
	reinstated.State = successor.State
	replaced.State = catalog.NodeReplaced
	return catalog.Delta{PutNodes: []catalog.Node{replaced, reinstated}}, nil
}
