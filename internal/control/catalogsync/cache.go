package catalogsync

import (
	"slices"
	"sync"
	"sync/atomic"

	clusterv1 "github.com/saltmarsh/weir/api/weir/cluster/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/sys/wakeup"
)

// minHistoryBytes of recent deltas are kept for other nodes, or half the size of a larger state, so that they outlast its
// transfer. Beyond them a node sends the whole state.
const minHistoryBytes = 4 << 20

// Cache holds the newest known catalog in memory. Its position never decreases.
type Cache struct {
	state atomic.Pointer[catalog.State]
	// Changed is broadcast after each change of State, and by ReportLocalEvent.
	Changed         wakeup.Signal
	localEventCount atomic.Uint64
	encodings       encodings
	// preUpgrade is the last state before a rise of the cluster version, until DurableCopy has saved it.
	preUpgrade atomic.Pointer[catalog.State]

	mutex sync.Mutex
	// replaced is the last state before InstallState changed the history, until DurableCopy has saved the present one.
	replaced *catalog.State
	// history has the encoded deltas that lead up to state.
	history      [][]byte
	historyBytes int
}

// NewCache returns an empty Cache.
func NewCache() *Cache {
	cache := &Cache{}
	cache.state.Store(&catalog.State{})
	return cache
}

// State returns the newest catalog, without locking. It is never nil.
func (c *Cache) State() *catalog.State { return c.state.Load() }

// ReportLocalEvent tells the waiters of Changed that something else than State has changed what this node must do.
func (c *Cache) ReportLocalEvent() {
	c.localEventCount.Add(1)
	c.Changed.Broadcast()
}

// CountLocalEvents returns the number of calls of ReportLocalEvent.
func (c *Cache) CountLocalEvents() uint64 { return c.localEventCount.Load() }

// InstallState adopts state unless the cache is at least as new.
func (c *Cache) InstallState(state *catalog.State) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if current := c.state.Load(); current.ClusterID == "" || state.Position().IsAfter(current.Position()) {
		if current.ClusterID != "" && state.ClusterVersion() > current.ClusterVersion() {
			c.preUpgrade.Store(current)
		}
		c.history = nil
		c.historyBytes = 0
		if c.replaced == nil && current.ClusterID != "" && state.HistoryID() != current.HistoryID() {
			c.replaced = current
		}
		c.state.Store(state.KeepRevocations(current))
		c.Changed.Broadcast()
	}
}

// LacksReplacedSettings reports whether State has lower settings than the node has yet to carry over from a replaced history.
func (c *Cache) LacksReplacedSettings() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.replaced != nil && len(c.State().BuildCarryOver(c.replaced).PutLogs) > 0
}

// recordSavedState precedes each save. A node saves a new history only after its carry-over.
func (c *Cache) recordSavedState(saved *catalog.State) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if saved.HistoryID() == c.State().HistoryID() {
		c.replaced = nil
	}
}

// ApplyDeltas applies those of the encoded deltas that are new. The first one follows base, which
// must be a position that the cache has had.
func (c *Cache) ApplyDeltas(base catalog.Position, encoded [][]byte) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	current := c.state.Load()
	if current.HistoryID() != base.HistoryID || current.Version >= base.Version+uint64(len(encoded)) {
		return nil
	}
	encoded = encoded[current.Version-base.Version:]
	next, err := current.ApplyEncoded(encoded)
	if err != nil {
		return err
	}
	if next.ClusterVersion() > current.ClusterVersion() {
		c.preUpgrade.Store(findPreUpgradeState(current, encoded))
	}
	for _, data := range encoded {
		c.history = append(c.history, slices.Clone(data))
		c.historyBytes += len(data)
	}
	for c.historyBytes > max(minHistoryBytes, next.CountLogs()*catalog.TypicalLogBytes/2) {
		c.historyBytes -= len(c.history[0])
		c.history[0], c.history = nil, c.history[1:]
	}
	c.state.Store(next)
	c.Changed.Broadcast()
	return nil
}

// findPreUpgradeState applies to state those of the valid, encoded deltas that precede a rise of its cluster version.
func findPreUpgradeState(state *catalog.State, encoded [][]byte) *catalog.State {
	var deltas []*catalog.Delta
	for _, data := range encoded {
		delta, err := catalog.DecodeDelta(data)
		if err != nil || delta.ClusterVersion > state.ClusterVersion() {
			break
		}
		deltas = append(deltas, delta)
	}
	return state.Apply(deltas...)
}

// ApplyChanges applies the result of GetChanges(base) on another node.
func (c *Cache) ApplyChanges(base catalog.Position, changes *clusterv1.FetchCatalogResponse) error {
	if len(changes.State) == 0 {
		return c.ApplyDeltas(base, changes.Deltas)
	}
	state, err := c.State().DecodeSuccessor(changes.State)
	if err == nil {
		c.InstallState(state)
	}
	return err
}

// GetChanges returns what a node at base lacks.
func (c *Cache) GetChanges(base catalog.Position) *clusterv1.FetchCatalogResponse {
	current := c.State()
	if !current.Position().IsAfter(base) {
		return &clusterv1.FetchCatalogResponse{}
	}
	if deltas := c.listDeltas(base, current.Position()); deltas != nil {
		return &clusterv1.FetchCatalogResponse{Deltas: deltas}
	}
	return &clusterv1.FetchCatalogResponse{State: current.Encode()}
}

// ListDeltasSince returns the newest catalog, and the deltas that lead to it from base. Those are nil if the cache
// lacks any of them.
func (c *Cache) ListDeltasSince(base catalog.Position) (*catalog.State, []*catalog.Delta, error) {
	state := c.State()
	deltas, err := c.ListDeltasBetween(base, state.Position())
	return state, deltas, err
}

// ListDeltasBetween is ListDeltasSince up to target, which is a position that the cache has had.
func (c *Cache) ListDeltasBetween(base, target catalog.Position) ([]*catalog.Delta, error) {
	encoded := c.listDeltas(base, target)
	if encoded == nil && target != base {
		return nil, nil
	}
	return catalog.DecodeDeltas(encoded)
}

// hasDeltasSince reports whether the cache is at base, or has the deltas that lead from there to its state.
func (c *Cache) hasDeltasSince(base catalog.Position) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	current := c.State().Position()
	return base.HistoryID == current.HistoryID && base.Version+uint64(len(c.history)) >= current.Version
}

// listDeltas returns the encoded deltas that lead from base to a later target, or nil if the cache lacks any of them.
func (c *Cache) listDeltas(base, target catalog.Position) [][]byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	current := c.State().Position()
	firstVersion := current.Version - uint64(len(c.history))
	if base.HistoryID != current.HistoryID || target.HistoryID != current.HistoryID ||
		base.Version < firstVersion || base.Version >= target.Version || target.Version > current.Version {
		return nil
	}
	return slices.Clone(c.history[base.Version-firstVersion : target.Version-firstVersion])
}
