package connlimit

import (
	"maps"
	"slices"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/server/security"
)

// reservedConnectionDivisor is the inverse of the part of a listener's connections that clients cannot take, so
// that nodes and health checks can still connect.
const reservedConnectionDivisor = 32

// addConnection registers connection. At the limit it returns the oldest anonymous connection, which may be this
// one, for the caller to close. Connections without a credential therefore never keep others out.
func (l *Listener) addConnection(connection *Connection) (excess *Connection) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.connections[connection] = struct{}{}
	connection.anonymousElement = l.anonymous.PushBack(connection)
	if len(l.connections) <= l.maxConnections {
		return nil
	}
	return l.anonymous.Front().Value.(*Connection)
}

func (l *Listener) removeConnection(connection *Connection) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	delete(l.connections, connection)
	l.anonymous.Remove(connection.anonymousElement) // A second removal does nothing.
}

// CountAnonymousConnections returns how many connections of c's listener have made no authenticated call yet.
func (c *Connection) CountAnonymousConnections() int {
	c.limiter.mutex.Lock()
	defer c.limiter.mutex.Unlock()
	return c.limiter.anonymous.Len()
}

func (l *Listener) listConnections() []*Connection {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Collect(maps.Keys(l.connections))
}

// CloseConnections closes all accepted connections.
func (l *Listener) CloseConnections() {
	for _, connection := range l.listConnections() {
		_ = connection.Close()
	}
}

// AdmitCaller records a call of class on the connection, or refuses it if it is a client's first call and only the
// reserved connections are left. c may be nil.
func (c *Connection) AdmitCaller(class security.Class) error {
	if c == nil || class == security.ClassAnonymous || c.isAdmitted.Load() {
		return nil
	}
	l := c.limiter
	l.mutex.Lock()
	defer l.mutex.Unlock()
	clientLimit := l.maxConnections - l.maxConnections/reservedConnectionDivisor
	admittedCount := len(l.connections) - l.anonymous.Len()
	if class == security.ClassClient && admittedCount >= clientLimit && !c.isAdmitted.Load() {
		l.warnOfLimit()
		return weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_UNAVAILABLE,
			"the node has %d client connections, which is its limit", clientLimit)
	}
	l.anonymous.Remove(c.anonymousElement)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if wasAdmitted := c.isAdmitted.Swap(true); !wasAdmitted {
		l.heldBytes.Add(c.heldBytes)
		c.addAnonymousBytes(-c.anonymousBytes)
	}
	return nil
}

func (l *Listener) warnOfLimit() {
	l.warnings.Do(func() {
		l.logger.Warn("refusing client connections", "address", l.Addr().String(), "max_connections", l.maxConnections)
	})
}
