package transport

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/saltmarsh/weir/internal/ids"
)

// Transport is one node's end of the peer protocol.
type Transport struct {
	config        Config
	bootEpoch     uint64
	startPosition uint64
	witnesses     witnessTable
	connections   *connectionRegistry
	polled        polledReaders

	ctx          context.Context
	cancel       context.CancelCauseFunc
	goroutines   sync.WaitGroup
	dataLossOnce sync.Once
	ready        chan struct{} // closed when the witness check has passed
	answered     chan struct{} // signals a change of answeredPeers
	refusals     chan struct{}
	streams      chan *Stream
	warnings     rate.Sometimes

	// peers is replaced, never modified, so that senders read it without a lock.
	peers atomic.Pointer[map[ids.NodeID]*peer]

	mutex         sync.Mutex // serialises replacements of peers and guards the fields below
	answeredPeers map[ids.NodeID]bool
	started       bool

	// heartbeatPosition is the WAL position that heartbeats announce. It advances only after hasSentMessages, because
	// idle peers would otherwise keep persisting the positions that each other's witness tables have caused.
	heartbeatPosition atomic.Uint64
	hasSentMessages   atomic.Bool

	droppedFrames, linkResets atomic.Uint64
	medianRoundTrip           atomic.Int64
	// laneQueuedBytes sums link.queuedBytes over the peers.
	laneQueuedBytes [LaneCount]atomic.Int64
}

// Stats holds counters since the start of the transport.
type Stats struct {
	DroppedFrames, LinkResets uint64
}

// New returns a transport that is idle until the first call of SetPeers.
func New(config Config) (*Transport, error) {
	if err := config.applyDefaults(); err != nil {
		return nil, err
	}
	witnesses, err := decodeWitnesses(config.Witnesses)
	if err != nil {
		return nil, err
	}
	t := &Transport{
		config:        config,
		bootEpoch:     rand.Uint64(),
		startPosition: config.DurablePosition(),
		witnesses:     witnessTable{entries: witnesses, version: getWitnessVersion(config.Witnesses)},
		connections:   newConnectionRegistry(),
		ready:         make(chan struct{}),
		answered:      make(chan struct{}, 1),
		refusals:      make(chan struct{}, 1),
		streams:       make(chan *Stream),
		warnings:      rate.Sometimes{First: 3, Interval: 10 * time.Second},
		answeredPeers: make(map[ids.NodeID]bool),
	}
	t.ctx, t.cancel = context.WithCancelCause(context.Background())
	t.peers.Store(&map[ids.NodeID]*peer{})
	return t, nil
}

// SetPeers sets the peer addresses of the nodes that share a log with this node; its own ID is ignored.
// The transport keeps connections to these nodes, and to any node of the cluster that lists this one.
//
// The first call starts the transport and the witness check, which asks the peers listed so far. It must
// therefore contain every peer that the node knew before it restarted.
func (t *Transport) SetPeers(addresses map[ids.NodeID]string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.ctx.Err() != nil {
		return
	}
	peers := maps.Clone(*t.peers.Load())
	for id, p := range peers {
		if _, listed := addresses[id]; !listed && p.configured.Load() {
			p.cancel()
			delete(peers, id)
		}
	}
	var added []*peer
	for id, address := range addresses {
		if id == t.config.Node {
			continue
		}
		p := peers[id]
		if p == nil {
			p = t.newPeer(id)
			peers[id] = p
			added = append(added, p)
		}
		p.configured.Store(true)
		if previous := p.configuredAddress.Swap(&address); previous == nil || *previous != address {
			p.useAdvertised.Store(false)
			p.requestDial()
		}
	}
	t.peers.Store(&peers)
	for _, p := range added {
		p.startLinks()
	}
	if !t.started {
		t.started = true
		t.goroutines.Go(t.acceptConnections)
		t.goroutines.Go(t.runWitnessCheck)
	}
}

func (t *Transport) findPeer(id ids.NodeID) *peer { return (*t.peers.Load())[id] }

// admitPeer returns the peer that sent request, or nil if neither node lists the other. A peer that only
// the sender lists is added, because its catalog may be newer than the local one.
func (t *Transport) admitPeer(request hello) *peer {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	p := t.findPeer(request.From)
	if p == nil {
		if !request.Configured || t.ctx.Err() != nil {
			return nil
		}
		p = t.newPeer(request.From)
		p.advertisedAddress.Store(&request.address)
		peers := maps.Clone(*t.peers.Load())
		peers[p.id] = p
		t.peers.Store(&peers)
		defer p.startLinks()
	}
	p.bootEpoch.Store(request.BootEpoch)
	p.admittedAt = time.Now()
	p.advertisedAddress.Store(&request.address)
	p.requestDial()
	return p
}

// removeAbandonedPeer forgets p if SetPeers does not list it and it has stopped connecting to this node.
func (t *Transport) removeAbandonedPeer(p *peer) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if p.configured.Load() || p.inbound[LaneControl].Load() != nil || t.findPeer(p.id) != p ||
		time.Since(p.admittedAt) < handshakeTimeout {
		return
	}
	p.cancel()
	peers := maps.Clone(*t.peers.Load())
	delete(peers, p.id)
	t.peers.Store(&peers)
}

func (t *Transport) recordAnswer(node ids.NodeID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.answeredPeers[node] = true
	notify(t.answered)
}

func (t *Transport) listUnansweredPeers() []ids.NodeID {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var unanswered []ids.NodeID
	for id := range *t.peers.Load() {
		if !t.answeredPeers[id] {
			unanswered = append(unanswered, id)
		}
	}
	return unanswered
}

// runWitnessCheck closes t.ready once every peer has answered or the witness timeout has elapsed.
func (t *Transport) runWitnessCheck() {
	timeout := time.After(t.config.WitnessTimeout)
	defer close(t.ready)
	for len(t.listUnansweredPeers()) > 0 {
		select {
		case <-t.answered:
		case <-t.ctx.Done():
			return
		case <-timeout:
			t.config.Logger.Info("starting without the WAL position witnessed by unreachable peers",
				"peers", t.listUnansweredPeers())
			return
		}
	}
}

// WaitReady blocks until the witness check that the first SetPeers started has passed. It returns an error
// that wraps ErrDataLoss or ErrClosed if the transport has stopped. The transport holds back all traffic
// until then by itself, so only callers that act without peers, such as a readiness probe, need to wait.
func (t *Transport) WaitReady(ctx context.Context) error {
	select {
	case <-t.ready:
	case <-t.ctx.Done():
	case <-ctx.Done():
		return ctx.Err()
	}
	return context.Cause(t.ctx)
}

func (t *Transport) reportLinkReset(peer ids.NodeID) {
	t.linkResets.Add(1)
	t.config.Handler.HandleLinkReset(peer)
}

// logConnectionError logs, at a limited rate, the errors that need an operator. Ordinary disconnections
// are reported by package liveness.
func (t *Transport) logConnectionError(err error) {
	if errors.Is(err, errRejected) || errors.Is(err, ErrMalformed) || isTLSError(err) {
		t.warnings.Do(func() { t.config.Logger.Warn("peer connection failed", "error", err) })
	}
}

// Stats returns the current counters.
func (t *Transport) Stats() Stats {
	return Stats{
		DroppedFrames: t.droppedFrames.Load(),
		LinkResets:    t.linkResets.Load(),
	}
}

func (t *Transport) stop(cause error) {
	// The listener closes first, so that a peer that redials is refused and suspects this node at once.
	_ = t.config.Listener.Close()
	t.mutex.Lock()
	t.cancel(cause)
	t.mutex.Unlock()
	t.connections.updateRules(func() { t.connections.closed = true })
}

func (t *Transport) stopForDataLoss(err error) {
	t.dataLossOnce.Do(func() {
		t.stop(err)
		t.config.Handler.HandleDataLoss(err)
	})
}

// Close closes the listener and all connections, and waits for running calls of the Handler to return.
func (t *Transport) Close() {
	t.stop(ErrClosed)
	t.goroutines.Wait()
}

// notify signals a channel of capacity 1 without blocking.
func notify(signal chan struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}
