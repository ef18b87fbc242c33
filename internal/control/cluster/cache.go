package cluster

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	clusterv1 "github.com/saltmarsh/weir/api/weir/cluster/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
)

// maxHistoryBytes bounds the recent deltas that a node keeps for others. Beyond them it sends the whole state.
const maxHistoryBytes = 4 << 20

// signal wakes every goroutine that waits for a change. The zero value is ready for use.
type signal struct {
	mutex   sync.Mutex
	channel chan struct{}
}

// next returns a channel that the next broadcast closes.
func (s *signal) next() <-chan struct{} {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.channel == nil {
		s.channel = make(chan struct{})
	}
	return s.channel
}

func (s *signal) broadcast() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.channel != nil {
		close(s.channel)
		s.channel = nil
	}
}

// waitUntil returns once condition holds, checking it after each broadcast.
func (s *signal) waitUntil(ctx context.Context, condition func() bool) error {
	for {
		changed := s.next()
		if condition() {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// catalogCache holds the newest known catalog in memory. Its position never decreases.
type catalogCache struct {
	state   atomic.Pointer[catalog.State]
	changed signal

	mutex sync.Mutex
	// history has the encoded deltas that lead up to state.
	history      [][]byte
	historyBytes int
}

func newCatalogCache() *catalogCache {
	cache := &catalogCache{}
	cache.state.Store(&catalog.State{})
	return cache
}

// installState adopts state unless the cache is at least as new.
func (c *catalogCache) installState(state *catalog.State) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if current := c.state.Load(); current.ClusterID == "" || state.Position().IsAfter(current.Position()) {
		c.history, c.historyBytes = nil, 0
		c.state.Store(state)
		c.changed.broadcast()
	}
}

// applyDeltas applies those of the encoded deltas that are new. The first one follows base, which
// must be a position that the cache has had.
func (c *catalogCache) applyDeltas(base catalog.Position, encoded [][]byte) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	current := c.state.Load()
	if current.HistoryID() != base.HistoryID || current.Version >= base.Version+uint64(len(encoded)) {
		return nil
	}
	encoded = encoded[current.Version-base.Version:]
	deltas := make([]*catalog.Delta, len(encoded))
	for i, data := range encoded {
		var err error
		if deltas[i], err = catalog.DecodeDelta(data); err != nil {
			return err
		}
	}
	for _, data := range encoded {
		c.history = append(c.history, slices.Clone(data))
		c.historyBytes += len(data)
	}
	for c.historyBytes > maxHistoryBytes {
		c.historyBytes -= len(c.history[0])
		c.history[0], c.history = nil, c.history[1:]
	}
	c.state.Store(current.Apply(deltas...))
	c.changed.broadcast()
	return nil
}

// applyChanges applies the result of getChanges(base) on another node.
func (c *catalogCache) applyChanges(base catalog.Position, changes *clusterv1.FetchCatalogResponse) error {
	if len(changes.State) == 0 {
		return c.applyDeltas(base, changes.Deltas)
	}
	state, err := catalog.DecodeState(changes.State)
	if err == nil {
		c.installState(state)
	}
	return err
}

// getChanges returns what a node at base lacks.
func (c *catalogCache) getChanges(base catalog.Position) *clusterv1.FetchCatalogResponse {
	c.mutex.Lock()
	current := c.state.Load()
	if !current.Position().IsAfter(base) {
		c.mutex.Unlock()
		return &clusterv1.FetchCatalogResponse{}
	}
	missingCount := current.Version - base.Version
	if current.HistoryID() != base.HistoryID || missingCount > uint64(len(c.history)) {
		c.mutex.Unlock()
		return &clusterv1.FetchCatalogResponse{State: current.Encode()}
	}
	defer c.mutex.Unlock()
	return &clusterv1.FetchCatalogResponse{Deltas: slices.Clone(c.history[uint64(len(c.history))-missingCount:])}
}
