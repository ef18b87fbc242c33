package cluster

// This file keeps a node that has missed a change of settings from removing records or keys by the former ones.

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	clusterv1 "github.com/saltmarsh/weir/api/weir/cluster/v1"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/sys/pace"
)

// catalogChecks records when other nodes last had no newer catalog than this one. Each time is the start of a call.
type catalogChecks struct {
	// pollTime is that of followCatalog, and nil before its first success.
	pollTime atomic.Pointer[time.Time]
	// peerTimes maps ids.NodeID to time.Time.
	peerTimes sync.Map
}

func (c *catalogChecks) hasPolledWithin(duration time.Duration) bool {
	pollTime := c.pollTime.Load()
	return pollTime != nil && time.Since(*pollTime) < duration
}

// areSettingsCurrent reports whether the local replica of id has every change of settings that ConfirmSettings
// accepted over relayExpiry ago. It does not block.
func (s *session) areSettingsCurrent(id ids.LogID) bool {
	reconciled, log := s.reconciled.Load(), s.Catalog().Log(id)
	if reconciled == nil || log == nil || reconciled.Log(id) == nil || reconciled.Log(id).Settings != log.Settings {
		return false
	}
	if s.catalogChecks.hasPolledWithin(relayExpiry) {
		return true
	}
	checkedCount := 0
	for _, node := range log.VoterNodes() {
		checkTime, isFound := s.catalogChecks.peerTimes.Load(node)
		if node == s.identity.NodeID || isFound && time.Since(checkTime.(time.Time)) < relayExpiry {
			checkedCount++
		}
	}
	return checkedCount > len(log.Voters)/2
}

// followPeerCatalogs adopts the copies of this node's peers while the catalog's leader does not answer.
func (s *session) followPeerCatalogs(ctx context.Context) error {
	for pace.Wait(ctx, pollTimeout) {
		if !s.catalogChecks.hasPolledWithin(longPollDuration + pollTimeout) {
			peers := slices.Collect(maps.Keys(s.Catalog().ListPeers(s.identity.NodeID)))
			callClusterService(ctx, s.Cluster, peers, attemptTimeout, s.checkPeerCatalog)
		}
	}
	return nil
}

func (s *session) checkPeerCatalog(ctx context.Context, client nodeClient) (struct{}, error) {
	startTime := time.Now()
	err := s.fetchChanges(ctx, client, clusterv1.FetchCatalogRequest_MODE_UNSPECIFIED)
	// A node that has nothing newer answers that it does not lead the catalog.
	if err == nil || extractNotLeader(err) != nil {
		s.catalogChecks.peerTimes.Store(ids.NodeID(client.recipient.NodeId), startTime)
	}
	return struct{}{}, err
}
