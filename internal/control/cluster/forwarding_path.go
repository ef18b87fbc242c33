package cluster

// This file chooses the path of forwarded calls and of those to the catalog's leader: direct, or through a third
// node. A tunnel carries the bytes of an ordinary connection, with TLS from end to end, so its relay can delay a call
// like any network but cannot repeat one. Probes and the controller's calls stay direct, because they measure the link.

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/sys/timer"
	"github.com/saltmarsh/weir/internal/tunnel"
)

const relayCheckInterval = 50 * time.Millisecond

var errNoRelay = errors.New("no third node is reachable to relay a tunnel")

// SelectConnection is Connection, but returns a tunnel while the node is suspected or accepts no direct connection,
// unless the tunnel has failed too. The caller selects again for each call.
func (c *Cluster) SelectConnection(id ids.NodeID) (*grpc.ClientConn, error) {
	direct, err := c.Connection(id)
	if err != nil {
		return nil, err
	}
	hasFailed := c.hasLinkFailed(id)
	if !hasFailed && direct.GetState() == connectivity.Ready {
		return direct, nil
	}
	relayed, err := c.getConnection(c.tunnels, id)
	if err != nil {
		return nil, err
	}
	state := relayed.GetState()
	if state == connectivity.Ready || (hasFailed && state != connectivity.TransientFailure) {
		direct.Connect() // An idle connection would not detect that the link has returned.
		return relayed, nil
	}
	return direct, nil
}

// hasLinkFailed has two sources, because only nodes that share a log exchange heartbeats.
func (c *Cluster) hasLinkFailed(id ids.NodeID) bool {
	if local := c.Node(); local != nil && local.GetSuspicionDuration(id) > 0 {
		return true
	}
	direct, err := c.Connection(id)
	return err != nil || direct.GetState() == connectivity.TransientFailure
}

// dialTunnel connects to address through a random relay. gRPC calls it again after a failure.
func (c *Cluster) dialTunnel(ctx context.Context, address string) (net.Conn, error) {
	relays := c.listTunnelRelays(address)
	if len(relays) == 0 {
		return nil, errNoRelay
	}
	relayID := relays[rand.N(len(relays))]
	relay, err := c.Connection(relayID)
	if err != nil {
		return nil, err
	}
	// The connection outlives ctx. Without the check of its relay, only the keepalive timeout would end it.
	lifetime, cancel := context.WithCancel(context.WithoutCancel(ctx))
	go func() {
		c.waitForLinkFailure(lifetime, relayID)
		cancel()
	}()
	connection, err := tunnel.Open(lifetime, weirv1.NewLogServiceClient(relay), address)
	if err != nil {
		cancel()
		return nil, err
	}
	return &tunnelConnection{Conn: connection, cancel: cancel}, nil
}

// waitForLinkFailure returns once hasLinkFailed(id) is true or ctx ends.
func (c *Cluster) waitForLinkFailure(ctx context.Context, id ids.NodeID) {
	for ctx.Err() == nil && !c.hasLinkFailed(id) {
		timer.Wait(ctx, relayCheckInterval)
	}
}

// tunnelConnection ends the check of its relay when it is closed.
type tunnelConnection struct {
	net.Conn

	cancel context.CancelFunc
}

func (c *tunnelConnection) Close() error {
	c.cancel()
	return c.Conn.Close()
}

// listTunnelRelays prefers the nodes that share a log with the member at address. They suspect it if it has failed, and
// then pass no tunnel on to the catalog's leader. Among them it prefers this node's peers, whose heartbeats it monitors.
func (c *Cluster) listTunnelRelays(address string) []ids.NodeID {
	state := c.Catalog()
	var peers, others []ids.NodeID
	for _, member := range state.Nodes() {
		if member.Address == address {
			peers = slices.AppendSeq(peers, maps.Keys(state.ListPeers(member.ID)))
		} else {
			others = append(others, member.ID)
		}
	}
	isUnusable := func(id ids.NodeID) bool { return id == c.NodeID() || c.hasLinkFailed(id) }
	relays := slices.DeleteFunc(peers, isUnusable)
	if len(relays) == 0 {
		relays = slices.DeleteFunc(others, isUnusable)
	}
	localPeers := state.ListPeers(c.NodeID())
	monitoredRelays := slices.DeleteFunc(slices.Clone(relays), func(id ids.NodeID) bool { return !localPeers[id] })
	if len(monitoredRelays) > 0 {
		return monitoredRelays
	}
	return relays
}
