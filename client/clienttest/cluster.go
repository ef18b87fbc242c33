package clienttest

import (
	"context"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

// Fault is what an Interceptor does to one attempt of an append. The zero value processes it normally.
type Fault struct {
	// Skip keeps the attempt from reaching the log.
	Skip bool
	// Delay keeps the attempt from reaching the log until DeliverDelayed, and implies Skip.
	Delay bool
	// Error, if set, replaces the result.
	Error *weirv1.Error
	// DropResult sends no result.
	DropResult bool
	// ResultDelay postpones the result while the node's heartbeats continue.
	ResultDelay time.Duration
}

// Interceptor sees each attempt that reaches a log's leader. It may modify request. Calls do not overlap,
// and must not call the Cluster.
type Interceptor func(log string, request *weirv1.StreamAppend) Fault

// Cluster is a set of in-memory nodes. Its methods are safe for concurrent use.
type Cluster struct {
	nodes []*node

	mutex sync.Mutex
	// changed is closed and replaced when a record is stored, a leader moves or a node resumes.
	changed    chan struct{}
	logsByName map[string]*logState
	logsByID   map[uint64]*logState
	lastLogID  uint64
	// firstOffsets has the first offset of the next log of each deleted name.
	firstOffsets map[string]uint64
	interceptor  Interceptor
	delayed      []*weirv1.StreamAppend
}

// Start returns a cluster of nodeCount nodes that stops when the test ends. options can add TLS or
// interceptors to every node.
func Start(t testing.TB, nodeCount int, options ...grpc.ServerOption) *Cluster {
	t.Helper()
	listeners := make([]net.Listener, nodeCount)
	for index := range listeners {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatalf("listen for node %d: %v", index, err)
		}
		listeners[index] = listener
	}
	return StartOnListeners(t, listeners, options...)
}

// StartOnListeners is Start with one node on each of listeners. With in-memory listeners and client.WithDialer, a test
// can run under testing/synctest.
func StartOnListeners(t testing.TB, listeners []net.Listener, options ...grpc.ServerOption) *Cluster {
	c := &Cluster{changed: make(chan struct{}), firstOffsets: map[string]uint64{},
		logsByName: map[string]*logState{}, logsByID: map[uint64]*logState{}}
	options = append(slices.Clip(options),
		grpc.ForceServerCodecV2(weirv1.Codec{}),
		weirv1.AllowKeepalive(),
		grpc.MaxRecvMsgSize(weirv1.MaxMessageBytes),
		grpc.StaticStreamWindowSize(8<<20),
		grpc.StaticConnWindowSize(16<<20))
	for index, listener := range listeners {
		member := &node{cluster: c, index: index, address: listener.Addr().String(), server: grpc.NewServer(options...)}
		weirv1.RegisterLogServiceServer(member.server, member)
		weirv1.RegisterAdminServiceServer(member.server, member)
		c.nodes = append(c.nodes, member)
		go func() { _ = member.server.Serve(listener) }() // Serve ends with Stop.
		t.Cleanup(member.server.Stop)
	}
	return c
}

// Addresses returns the addresses of the nodes, for client.New.
func (c *Cluster) Addresses() []string {
	addresses := make([]string, len(c.nodes))
	for index, member := range c.nodes {
		addresses[index] = member.address
	}
	return addresses
}

// update runs change under the mutex and wakes every waiter.
func (c *Cluster) update(change func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	change()
	close(c.changed)
	c.changed = make(chan struct{})
}

// CreateLogs creates those of names that are absent, led by node 0.
func (c *Cluster) CreateLogs(names ...string) {
	c.update(func() {
		for _, name := range names {
			if c.logsByName[name] == nil {
				c.lastLogID++
				log := newLogState(name, c.lastLogID, c.firstOffsets[name])
				c.logsByName[name], c.logsByID[log.id] = log, log
			}
		}
	})
}

// DeleteLog removes a log that exists. The next log of its name continues after its offsets.
func (c *Cluster) DeleteLog(name string) {
	c.update(func() {
		if endOffset := c.logsByName[name].getEndOffset(); endOffset > 0 {
			c.firstOffsets[name] = endOffset + 1
		}
		delete(c.logsByID, c.logsByName[name].id)
		delete(c.logsByName, name)
	})
}

// SetLeader moves the leadership of a log that exists. A nodeIndex of -1 leaves it without a leader.
func (c *Cluster) SetLeader(log string, nodeIndex int) {
	c.update(func() { c.logsByName[log].leaderIndex = nodeIndex })
}

// Trim makes the records of log below firstOffset unreadable, as retention does.
func (c *Cluster) Trim(log string, firstOffset uint64) {
	c.update(func() { c.logsByName[log].trimmedOffset = firstOffset })
}

// SetFrozen stops or resumes a node's answers and heartbeats. Its connections stay open.
func (c *Cluster) SetFrozen(nodeIndex int, frozen bool) {
	c.update(func() { c.nodes[nodeIndex].frozen = frozen })
}

// StopNode closes a node's listener and connections for good.
func (c *Cluster) StopNode(nodeIndex int) { c.nodes[nodeIndex].server.Stop() }

// SetInterceptor replaces the interceptor. nil removes it.
func (c *Cluster) SetInterceptor(interceptor Interceptor) {
	c.update(func() { c.interceptor = interceptor })
}

// DeliverDelayed passes the delayed attempts to their logs, in order, and discards the results.
func (c *Cluster) DeliverDelayed() {
	c.update(func() {
		for _, request := range c.delayed {
			if log := c.logsByID[request.LogId]; log != nil {
				log.storeAppend(request)
			}
		}
		c.delayed = nil
	})
}

// ListValues returns the value of every record that was ever stored in log, in offset order.
func (c *Cluster) ListValues(log string) []string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var values []string
	for _, stored := range c.logsByName[log].records {
		values = append(values, string(stored.Value))
	}
	return values
}

// waitUntil returns once condition, which runs under the mutex, is true, or when ctx ends.
func (c *Cluster) waitUntil(ctx context.Context, condition func() bool) error {
	for {
		c.mutex.Lock()
		isMet := condition()
		changed := c.changed
		c.mutex.Unlock()
		if isMet {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
