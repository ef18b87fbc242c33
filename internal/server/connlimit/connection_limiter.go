package connlimit

import (
	"container/list"
	"context"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc/peer"

	"github.com/saltmarsh/weir/internal/server/cpusched"
	"github.com/saltmarsh/weir/internal/server/security"
	"github.com/saltmarsh/weir/internal/sys/framing"
	"github.com/saltmarsh/weir/internal/sys/socket"
)

const (
	// A connection that holds more than 1/connectionShareDivisor of the budget pauses while that is exceeded.
	connectionShareDivisor = 256
	// Those shares add up over thousands of connections. Once the excess is 1/maxExcessDivisor of the budget, a
	// connection therefore reads minShareBytes at a time, and pauses when it holds more.
	maxExcessDivisor, minShareBytes = 8, 2 << 10
	// A connection with a lease pauses only when the excess is 1/leaseExcessDivisor of the budget.
	leaseExcessDivisor = 2
	// One read takes at most 1/socketReadDivisor of the budget, because a paused connection keeps its buffer.
	socketReadDivisor = 1024
	// A paused connection checks every minPausePollInterval whether it may continue, and all together at most every
	// pausePollSpacing.
	minPausePollInterval, pausePollSpacing = 5 * time.Millisecond, 200 * time.Microsecond
	// evictionDelay is how long the budget stays exceeded before the connections that hold most are closed.
	evictionDelay = time.Second
	// uncheckedReadBytes are received between two checks of the budget, so that HTTP/2 control frames rarely wait.
	uncheckedReadBytes = 512
)

// Listener is a listener that bounds its connections, and the bytes that they have received and whose
// calls have not finished with them. gRPC itself buffers a window and a whole message for every stream.
type Listener struct {
	net.Listener
	maxConnections int
	// limitBytes is 0 for a listener that bounds only the number of connections.
	limitBytes int64
	// SingleConnectionLimitBytes, if higher, applies to a connection that holds nearly everything, so that the largest
	// message fits.
	SingleConnectionLimitBytes int64
	// AnonymousLimitBytes is the budget of the connections that are not admitted, beyond their freeAnonymousBytes.
	AnonymousLimitBytes int64
	// MaxCalls, unless zero, is the number of calls that need no charge.
	MaxCalls int64
	// CPU, unless nil, grants the time to accept and to read the connections. HasTLS means that each has a handshake.
	CPU    *cpusched.Scheduler
	HasTLS bool
	// ShedsCalls selects cpusched.Shed for the connections of publishers.
	ShedsCalls bool
	logger     *slog.Logger
	warnings   rate.Sometimes

	leases receiveLeases
	// heldBytes is the sum over the admitted connections, and anonymousBytes that over the others.
	heldBytes, anonymousBytes atomic.Int64
	callCount, acceptedCount  atomic.Int64
	// pausedCount is the number of calls of Connection.Pause in progress.
	pausedCount atomic.Int64
	// excessTime is when a reader first saw heldBytes above limitBytes. It is nil while the limit is kept.
	excessTime atomic.Pointer[time.Time]

	mutex       sync.Mutex
	connections map[*Connection]struct{}
	// anonymous lists the connections on which no client or node has made a call, oldest first.
	anonymous list.List
}

// NewListener wraps listener. A limitBytes of 0 bounds only the number of connections.
func NewListener(listener net.Listener, maxConnections int, limitBytes int64, logger *slog.Logger) *Listener {
	return &Listener{
		Listener: listener, maxConnections: maxConnections, limitBytes: limitBytes, logger: logger,
		warnings: rate.Sometimes{Interval: 10 * time.Second}, connections: make(map[*Connection]struct{}),
	}
}

// Accept implements net.Listener. It closes a connection for each one beyond the limit; see addConnection.
func (l *Listener) Accept() (net.Conn, error) { return l.acceptFrom(l.Listener) }

// ShareLimits returns a listener for the connections of source, which count as those of l.
func (l *Listener) ShareLimits(source net.Listener) net.Listener {
	return secondaryListener{Listener: source, limiter: l}
}

type secondaryListener struct {
	net.Listener
	limiter *Listener
}

// Accept implements net.Listener.
func (l secondaryListener) Accept() (net.Conn, error) { return l.limiter.acceptFrom(l.Listener) }

func (l *Listener) acceptFrom(source net.Listener) (net.Conn, error) {
	for {
		netConn, err := source.Accept()
		if err != nil {
			return nil, err
		}
		l.chargeAccept()
		connection := l.newConnection(netConn)
		connection.Conn = socket.Wrap(netConn)
		if l.limitBytes > 0 {
			connection.reader = newSocketReader(connection)
		}
		excess := l.addConnection(connection)
		if excess != nil {
			_ = excess.Close()
			l.warnOfLimit()
		}
		if excess != connection {
			return connection, nil
		}
	}
}

func (l *Listener) newConnection(netConn net.Conn) *Connection {
	return &Connection{
		Conn: netConn, limiter: l, released: make(chan struct{}, 1), calls: make(map[uint32]*Call), expectsRequest: true,
	}
}

// isWithinBudget reports whether the budget is kept, or reader is alone and within SingleConnectionLimitBytes.
func (l *Listener) isWithinBudget(reader *Connection) bool {
	heldBytes := l.heldBytes.Load()
	return heldBytes <= l.limitBytes ||
		heldBytes <= min(l.SingleConnectionLimitBytes, reader.GetHeldBytes()+l.limitBytes/maxExcessDivisor)
}

func (l *Listener) isExhausted() bool {
	return l.heldBytes.Load() > l.limitBytes+l.limitBytes/maxExcessDivisor
}

// computeShareBytes returns what a connection may hold without a pause while the budget is exceeded.
func (l *Listener) computeShareBytes() int64 {
	if l.isExhausted() {
		return minShareBytes
	}
	return l.limitBytes / connectionShareDivisor
}

func (l *Listener) tryAcquireLease(reader *Connection) bool {
	return l.heldBytes.Load() <= l.limitBytes+l.limitBytes/leaseExcessDivisor && l.leases.tryAcquire(reader)
}

// waitForBudget returns once reader may receive more.
func (l *Listener) waitForBudget(reader *Connection) {
	for reader.isAdmitted.Load() && !l.isWithinBudget(reader) {
		if excessTime := new(time.Now()); l.excessTime.CompareAndSwap(nil, excessTime) {
			time.AfterFunc(evictionDelay, func() { l.evictLargestConnections(excessTime) })
		}
		if reader.GetHeldBytes() <= l.computeShareBytes() || l.tryAcquireLease(reader) {
			return
		}
		reader.Pause()
	}
}

// evictLargestConnections closes connections while the excess that began at excessTime lasts.
func (l *Listener) evictLargestConnections(excessTime *time.Time) {
	for l.excessTime.Load() == excessTime {
		largest, largestBytes := l.findLargest()
		if largest == nil || l.isWithinBudget(largest) {
			break
		}
		l.warnings.Do(func() {
			l.logger.Warn("closing a client connection that holds too many unprocessed bytes",
				"client", largest.RemoteAddr().String(), "held_bytes", largestBytes, "limit_bytes", l.limitBytes)
		})
		_ = largest.Close()
	}
	l.excessTime.CompareAndSwap(excessTime, nil)
}

func (l *Listener) findLargest() (largest *Connection, largestBytes int64) {
	l.mutex.Lock()
	for connection := range l.connections {
		if heldBytes := connection.GetHeldBytes(); heldBytes > largestBytes && connection.isAdmitted.Load() {
			largest = connection
			largestBytes = heldBytes
		}
	}
	l.mutex.Unlock()
	return largest, largestBytes
}

// Connection is a connection that a Listener has accepted.
type Connection struct {
	net.Conn
	limiter *Listener
	// anonymousElement is the connection's element of limiter.anonymous, until isAdmitted.
	anonymousElement *list.Element
	// anonymousSweepCount is the age of an anonymous connection. The mutex of limiter guards it.
	anonymousSweepCount int
	// isAdmitted is set under both mutexes.
	isAdmitted atomic.Bool
	// released is signalled when anonymousBytes falls.
	released chan struct{}
	// reader is nil if the limiter does not bound the bytes.
	reader *socketReader
	cpu    cpuAccount
	// bufferedBytes is the charge for the buffer of reader. Both fields belong to the goroutine that reads.
	bufferedBytes, uncheckedBytes int
	hasLease                      atomic.Bool
	// hasPaused is set by Pause and by a long wait for the CPU, and cleared by TakePauseFlag.
	hasPaused atomic.Bool
	// FollowsRedirects is set once the client has opened an append stream, for which it must find leaders by itself.
	FollowsRedirects atomic.Bool
	// Framing is set by the handshake of a gRPC connection.
	Framing *framing.Connection
	// waitingStreamCount is the number of streams that have a request and wait for the node to decode it.
	waitingStreamCount atomic.Int32

	mutex     sync.Mutex
	heldBytes int64
	isClosed  bool
	// calls is keyed by stream ID.
	calls        map[uint32]*Call
	lastStreamID uint32
	// anonymousBytes is 0 once isAdmitted. chargedSweepCount is the time for which it has exceeded freeAnonymousBytes.
	anonymousBytes    int64
	chargedSweepCount int
	expectsRequest    bool
	// lastCaller is that of the latest admitted call, and revokedSweepCount the time since its revocation.
	lastCaller        security.Caller
	revokedSweepCount int
	isOfNode          bool
	// acknowledgedBytes is that of the socket at the latest sweep that found a pending write.
	acknowledgedBytes int64
}

// Address lets a call find its connection.
type Address struct {
	net.Addr
	Connection *Connection
}

// FindConnection returns the gRPC connection of a call, or nil for a call that arrived by HTTP.
func FindConnection(ctx context.Context) *Connection {
	if caller, found := peer.FromContext(ctx); found {
		if address, isLimited := caller.LocalAddr.(Address); isLimited {
			return address.Connection
		}
	}
	return nil
}

// LocalAddr implements net.Conn.
func (c *Connection) LocalAddr() net.Addr { return Address{c.Conn.LocalAddr(), c} }

// SyscallConn implements syscall.Conn for socket.FindRawSocket. The result may be nil, and is only for writes.
func (c *Connection) SyscallConn() (syscall.RawConn, error) { return socket.FindRawSocket(c.Conn), nil }

// Read implements net.Conn.
func (c *Connection) Read(buffer []byte) (int, error) {
	if !c.isAdmitted.Load() {
		return c.readAnonymously(buffer)
	}
	return c.readSocket(buffer)
}

// readSocket charges only its own buffer. The layer that keeps the bytes charges them again.
func (c *Connection) readSocket(buffer []byte) (int, error) {
	if c.reader == nil {
		return c.readThenWait(buffer)
	}
	for c.waitingStreamCount.Load() > 0 {
		c.Pause()
	}
	count, receivedBytes, err := c.reader.read(buffer)
	c.uncheckedBytes += receivedBytes
	if c.uncheckedBytes >= uncheckedReadBytes {
		c.uncheckedBytes = 0
		c.bufferedBytes = receivedBytes
		c.addHeldBytes(int64(receivedBytes))
		c.limiter.waitForBudget(c)
	}
	if c.bufferedBytes > 0 && len(c.reader.unread) == 0 {
		c.addHeldBytes(-int64(c.bufferedBytes))
		c.bufferedBytes = 0
	}
	return count, err
}

// Pause sleeps until the caller should check again whether there is memory for the connection.
func (c *Connection) Pause() {
	c.hasPaused.Store(true)
	defer c.limiter.pausedCount.Add(-1)
	time.Sleep(max(minPausePollInterval, pausePollSpacing*time.Duration(c.limiter.pausedCount.Add(1))))
}

// TakePauseFlag reports whether the connection has paused since the last call. c may be nil.
func (c *Connection) TakePauseFlag() bool {
	return c != nil && (c.hasPaused.Swap(false) || c.IsWaitingForCPU())
}

func (c *Connection) computeReadBytes() int {
	if !c.isAdmitted.Load() {
		return freeAnonymousBytes
	}
	if c.limiter.isExhausted() && !c.hasLease.Load() {
		return minShareBytes
	}
	return int(min(max(c.limiter.limitBytes/socketReadDivisor, minShareBytes), readBufferBytes))
}

// ReleaseMessage ends a charge of sizeBytes for a message with which a call has finished. c may be nil.
func (c *Connection) ReleaseMessage(sizeBytes int) {
	if c != nil {
		c.hasLease.Store(false)
		c.addHeldBytes(-int64(sizeBytes))
	}
}

// HoldBytes charges the connection for memory, or ends such a charge. c may be nil.
func (c *Connection) HoldBytes(deltaBytes int64) {
	if c != nil {
		c.addHeldBytes(deltaBytes)
	}
}

// AddWaitingStreams changes waitingStreamCount. The connection does not read while that is positive. c may be nil.
func (c *Connection) AddWaitingStreams(delta int32) {
	if c != nil {
		c.waitingStreamCount.Add(delta)
	}
}

// CoalesceReads lets requests accumulate in the socket for CoalescingDelay, once. c may be nil.
func (c *Connection) CoalesceReads() {
	if c != nil {
		c.reader.shouldCoalesce.Store(true)
	}
}

// DeferRead lets the next requests accumulate in the socket until readTime. c may be nil.
func (c *Connection) DeferRead(readTime time.Time) {
	if c != nil && c.reader != nil {
		c.reader.readTime.Store(&readTime)
	}
}

// GetHeldBytes returns the bytes for which the connection is charged.
func (c *Connection) GetHeldBytes() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.heldBytes
}

func (c *Connection) addHeldBytes(deltaBytes int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.addHeldBytesLocked(deltaBytes)
}

func (c *Connection) addHeldBytesLocked(deltaBytes int64) {
	deltaBytes = max(deltaBytes, -c.heldBytes)
	if deltaBytes == 0 || (c.isClosed && deltaBytes > 0) {
		return
	}
	c.heldBytes += deltaBytes
	if l := c.limiter; c.isAdmitted.Load() && l.heldBytes.Add(deltaBytes) <= l.limitBytes && l.excessTime.Load() != nil {
		l.excessTime.Store(nil)
	}
}

// Close implements net.Conn.
func (c *Connection) Close() error {
	c.mutex.Lock()
	c.isClosed = true
	c.addHeldBytesLocked(-c.heldBytes)
	c.addAnonymousBytes(-c.anonymousBytes)
	calls := slices.Collect(maps.Values(c.calls))
	c.mutex.Unlock()
	for _, call := range calls {
		call.End()
	}
	c.limiter.removeConnection(c)
	return c.Conn.Close()
}

// ReserveBytes is HoldBytes that waits until the listener has memory for the charge. It fails if the connection is
// closed, as it is when the wait lasts.
func (c *Connection) ReserveBytes(sizeBytes int64) error {
	c.HoldBytes(sizeBytes)
	c.limiter.waitForBudget(c)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return net.ErrClosed
	}
	return nil
}
