package cluster

// This file handles a data directory, or a copy of the catalog, that may have been put back from an earlier time.

import (
	"context"
	"time"

	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/control/catalogsync"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/sys/timer"
)

const stampInterval = 10 * time.Second

// renewStamp saves the stamp, which fails while the disk is full. The open node's WAL holds any evidence of a rollback.
func (s *session) renewStamp() bool {
	err := s.directory.SaveStamp(s.identity.DiskID)
	if err != nil {
		s.logger.Warn("cannot renew the stamp of the data directory", "error", err)
	}
	return err == nil
}

// keepStampCurrent renews the stamp while the WAL advances, so that a copy of the directory soon has an outdated one.
// isCurrent is the result of the last renewStamp.
func (s *session) keepStampCurrent(ctx context.Context, isCurrent bool) error {
	stampedPosition := s.node.WALPosition()
	for timer.Wait(ctx, stampInterval) {
		if position := s.node.WALPosition(); position != stampedPosition || !isCurrent {
			stampedPosition = position
			isCurrent = s.renewStamp()
		}
	}
	return nil
}

// recordCleanStop requires that the node has closed without an error.
func (s *session) recordCleanStop() {
	s.renewStamp()
	if err := s.directory.SaveCleanStop(s.identity.DiskID, s.node.WALPosition()); err != nil {
		s.logger.Warn("cannot record the clean stop; the next start treats it as a crash", "error", err)
	}
}

// isOutdated reports whether the node has acted on a later catalog than state before this session. Following state
// could then create a removed replica again, or bring back a log's former retention.
func (s *session) isOutdated(state *catalog.State) bool {
	minPosition := catalog.Position(s.node.RecoveredCatalogPosition())
	// A forced recovery of the catalog may have lost that position.
	if confirmed := s.startCatalog.Load(); confirmed != nil && minPosition.IsAfter(confirmed.Position()) {
		minPosition = confirmed.Position()
	}
	return minPosition.IsAfter(state.Position())
}

// isUnconfirmed reports whether the directory may be a copy, and the catalog's leader has yet to vouch for state.
func (s *session) isUnconfirmed(state *catalog.State) bool {
	confirmed := s.startCatalog.Load()
	return s.node.IsRollbackPossible() && (confirmed == nil || confirmed.Position().IsAfter(state.Position()))
}

// isNewReplica reports whether replica is known to have been placed after the session began.
func (s *session) isNewReplica(log ids.LogID, replica ids.ReplicaID) bool {
	state := s.startCatalog.Load()
	if state == nil {
		return false
	}
	if earlier := state.Log(log); earlier != nil {
		return replica.Generation() >= earlier.NextGeneration
	}
	return log >= state.NextLogID
}

// wasListedAtStart reports whether replica is known to have been a member of log after the session began.
func (s *session) wasListedAtStart(log ids.LogID, replica ids.ReplicaID) bool {
	state := s.startCatalog.Load()
	return state != nil && state.Log(log) != nil && state.Log(log).ReplicaOn(replica.Node()) == replica
}

// confirmReplicas asks the catalog's leader which replicas this node has, if its own copy may be old.
func (s *session) confirmReplicas(ctx context.Context) error {
	if s.isOutdated(s.Catalog()) {
		s.logger.Warn("the copy of the catalog is older than the WAL; user logs wait for a newer one",
			"version", s.Catalog().Version, "expected_version", s.node.RecoveredCatalogPosition().Version)
	}
	for (s.node.IsRollbackPossible() || s.isOutdated(s.Catalog())) && timer.Wait(ctx, catalogsync.RetryDelay) {
		state, err := s.SyncCatalog(ctx)
		if err != nil {
			continue
		}
		s.startCatalog.Store(state)
		s.suspectsNewReplicas.Store(false)
		s.catalog.ReportLocalEvent()
		if _, err := s.waitForPosition(ctx, state.Position()); err == nil {
			s.node.ConfirmReplicas()
		}
		break
	}
	return nil
}
