package cluster

// This file keeps a node that has missed a change of settings from removing records or keys by the former ones.

import (
	"context"
	"sync"
	"time"

	clusterv1 "github.com/saltmarsh/weir/api/weir/cluster/v1"
	"github.com/saltmarsh/weir/internal/control/catalogsync"
	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/sys/timer"
	"github.com/saltmarsh/weir/internal/sys/wakeup"
)

// catalogChecks records when other nodes last had no newer catalog than this one.
type catalogChecks struct {
	// peerTimes maps an ids.NodeID to the time.Time at which the last successful call began.
	peerTimes sync.Map
	// requestedPeers is the set of the ids.NodeID that followPeerCatalogs is to call. requested follows each addition.
	requestedPeers sync.Map
	requested      wakeup.Signal
}

// checkPeer reports whether peer was checked since startTime and within relayExpiry. It requests a new check before
// that time ends.
func (c *catalogChecks) checkPeer(peer ids.NodeID, startTime time.Time) bool {
	value, _ := c.peerTimes.Load(peer)
	checkTime, _ := value.(time.Time)
	if checkTime.Before(startTime) {
		checkTime = time.Time{}
	}
	age := time.Since(checkTime)
	if age > relayExpiry-pollTimeout {
		_, wasRequested := c.requestedPeers.LoadOrStore(peer, true)
		if !wasRequested {
			c.requested.Broadcast()
		}
	}
	return age < relayExpiry
}

func (c *catalogChecks) listRequestedPeers() (peers []ids.NodeID) {
	for peer := range c.requestedPeers.Range {
		peers = append(peers, peer.(ids.NodeID))
	}
	return peers
}

// areSettingsCurrent reports whether the local replica of id has every change of settings that ConfirmSettings
// accepted before startTime, which is not before its election. It does not block. Only a quorum of the replica's
// configuration proves that: a relay, a deposed leader of the catalog or a former voter may have missed the change too.
func (s *session) areSettingsCurrent(id ids.LogID, configuration raft.Configuration, startTime time.Time) bool {
	reconciled := s.reconciled.Load()
	if reconciled == nil || reconciled.Log(id) == nil {
		return false
	}
	settings := reconciled.SelectSettings(id, s.retentionCatalog.Load())
	isChecked := configuration.HasQuorum(func(voter ids.ReplicaID) bool {
		return voter.Node() == s.identity.NodeID || s.catalogChecks.checkPeer(voter.Node(), startTime)
	})
	// The catalog is read last, so that it has what those checks have fetched.
	newest := s.Catalog().Log(id)
	if !isChecked || newest == nil || newest.Settings != settings {
		return false
	}
	// Other voters than the catalog's show that the node has missed a move.
	return newest.Moving || configuration.Equal(raft.Configuration{Voters: newest.Voters, Learners: configuration.Learners})
}

// followPeerCatalogs adopts the copies of the peers that areSettingsCurrent needs.
func (s *session) followPeerCatalogs(ctx context.Context) error {
	checks := &s.catalogChecks
	hasRequests := func() bool { return ctx.Err() == nil && len(checks.listRequestedPeers()) > 0 }
	for checks.requested.WaitUntil(ctx, hasRequests) == nil {
		peers := checks.listRequestedPeers()
		callClusterService(ctx, s.Cluster, peers, pollTimeout, s.checkPeerCatalog)
		timer.Wait(ctx, catalogsync.RetryDelay)
		for _, peer := range peers {
			checks.requestedPeers.Delete(peer)
		}
	}
	return nil
}

func (s *session) checkPeerCatalog(ctx context.Context, client catalogsync.NodeClient) (struct{}, error) {
	startTime := time.Now()
	err := s.FetchChanges(ctx, client, clusterv1.FetchCatalogRequest_MODE_SETTINGS_CHECK)
	// A node that has nothing newer answers that it does not lead the catalog.
	if err == nil || catalogsync.ExtractNotLeader(err) != nil {
		s.catalogChecks.peerTimes.Store(ids.NodeID(client.Recipient.NodeId), startTime)
	}
	return struct{}{}, err
}
