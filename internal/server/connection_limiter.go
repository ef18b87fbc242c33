package server

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc/peer"
)

const (
	// A connection that holds more than 1/connectionShareDivisor of the budget pauses while that is exceeded.
	connectionShareDivisor = 256
	pausePollInterval      = 5 * time.Millisecond
	// evictionDelay is how long the budget stays exceeded before the connections that hold most are closed.
	evictionDelay = time.Second
	// minChargedReadBytes exempts reads that hold only HTTP/2 control frames, which no message accounts for.
	minChargedReadBytes = 512
)

// connectionLimiter is a listener that bounds its connections, and the bytes that they have received and whose
// calls have not finished with them. gRPC itself buffers a window and a whole message for every stream.
type connectionLimiter struct {
	net.Listener
	maxConnections int
	// limitBytes is 0 for a listener that bounds only the number of connections.
	limitBytes int64
	logger     *slog.Logger
	warnings   rate.Sometimes

	heldBytes atomic.Int64
	// excessTime is when a reader first saw heldBytes above limitBytes. It is nil while the limit is kept.
	excessTime atomic.Pointer[time.Time]

	mutex       sync.Mutex
	connections map[*limitedConnection]struct{}
}

func newConnectionLimiter(listener net.Listener, maxConnections int, limitBytes int64, logger *slog.Logger) *connectionLimiter {
	return &connectionLimiter{
		Listener: listener, maxConnections: maxConnections, limitBytes: limitBytes, logger: logger,
		warnings: rate.Sometimes{Interval: 10 * time.Second}, connections: make(map[*limitedConnection]struct{}),
	}
}

// Accept closes the connections beyond the limit, so that their clients fail at once and try another node.
func (l *connectionLimiter) Accept() (net.Conn, error) {
	for {
		socket, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		if connection := (&limitedConnection{Conn: socket, limiter: l}); l.tryAdd(connection) {
			if l.limitBytes > 0 {
				// It fails only for a nil connection.
				rawSocket, _ := socket.(syscall.Conn).SyscallConn()
				connection.reader = newSocketReader(rawSocket)
			}
			return connection, nil
		}
		_ = socket.Close()
		l.warnings.Do(func() {
			l.logger.Warn("refusing client connections", "address", l.Addr().String(), "max_connections", l.maxConnections)
		})
	}
}

func (l *connectionLimiter) tryAdd(connection *limitedConnection) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.connections) >= l.maxConnections {
		return false
	}
	l.connections[connection] = struct{}{}
	return true
}

// waitForRoom returns once reader may receive more.
func (l *connectionLimiter) waitForRoom(reader *limitedConnection) {
	for l.heldBytes.Load() > l.limitBytes {
		l.excessTime.CompareAndSwap(nil, new(time.Now()))
		if excessTime := l.excessTime.Load(); excessTime != nil && time.Since(*excessTime) >= evictionDelay {
			l.evictLargest()
		} else if reader.getHeldBytes() > l.limitBytes/connectionShareDivisor {
			time.Sleep(pausePollInterval)
		} else {
			return
		}
	}
}

func (l *connectionLimiter) evictLargest() {
	var largest *limitedConnection
	largestBytes := int64(0)
	l.mutex.Lock()
	for connection := range l.connections {
		if heldBytes := connection.getHeldBytes(); heldBytes > largestBytes {
			largest, largestBytes = connection, heldBytes
		}
	}
	l.mutex.Unlock()
	if largest != nil && l.heldBytes.Load() > l.limitBytes {
		l.warnings.Do(func() {
			l.logger.Warn("closing a client connection that holds too many unprocessed bytes",
				"client", largest.RemoteAddr().String(), "held_bytes", largestBytes, "limit_bytes", l.limitBytes)
		})
		_ = largest.Close()
	}
}

type limitedConnection struct {
	net.Conn
	limiter *connectionLimiter
	// reader is nil if the limiter does not bound the bytes.
	reader *socketReader

	mutex     sync.Mutex
	heldBytes int64
	isClosed  bool
}

// connectionAddress lets a call find its connection.
type connectionAddress struct {
	net.Addr
	connection *limitedConnection
}

// findConnection returns the gRPC connection of a call, or nil for a call that arrived by HTTP.
func findConnection(ctx context.Context) *limitedConnection {
	if caller, found := peer.FromContext(ctx); found {
		if address, isLimited := caller.LocalAddr.(connectionAddress); isLimited {
			return address.connection
		}
	}
	return nil
}

// LocalAddr implements net.Conn.
func (c *limitedConnection) LocalAddr() net.Addr { return connectionAddress{c.Conn.LocalAddr(), c} }

// Read implements net.Conn.
func (c *limitedConnection) Read(buffer []byte) (int, error) {
	if c.reader == nil {
		return c.Conn.Read(buffer)
	}
	count, receivedBytes, err := c.reader.read(buffer)
	if receivedBytes >= minChargedReadBytes {
		c.addHeldBytes(int64(receivedBytes))
		c.limiter.waitForRoom(c)
	}
	return count, err
}

// releaseMessage reports that a call has finished with a message of sizeBytes. c may be nil. It releases more than
// that, to cover framing, headers, TLS and the messages of cancelled calls.
func (c *limitedConnection) releaseMessage(sizeBytes int) {
	const overheadDivisor = 16
	if c != nil {
		c.addHeldBytes(-int64(sizeBytes + sizeBytes/overheadDivisor + minChargedReadBytes))
	}
}

func (c *limitedConnection) getHeldBytes() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.heldBytes
}

func (c *limitedConnection) addHeldBytes(deltaBytes int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if deltaBytes = max(deltaBytes, -c.heldBytes); deltaBytes == 0 || c.isClosed && deltaBytes > 0 {
		return
	}
	c.heldBytes += deltaBytes
	if l := c.limiter; l.heldBytes.Add(deltaBytes) <= l.limitBytes && l.excessTime.Load() != nil {
		l.excessTime.Store(nil)
	}
}

// Close implements net.Conn.
func (c *limitedConnection) Close() error {
	c.mutex.Lock()
	c.isClosed = true
	c.mutex.Unlock()
	c.addHeldBytes(-c.getHeldBytes())
	c.limiter.mutex.Lock()
	delete(c.limiter.connections, c)
	c.limiter.mutex.Unlock()
	return c.Conn.Close()
}
