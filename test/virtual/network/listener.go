package network

import (
	"net"
	"sync"
)

// listener implements net.Listener.
type listener struct {
	process *Process
	address socketAddress
	// changed signals a change of the next two fields. Its lock is the network's mutex.
	changed  *sync.Cond
	backlog  []*connection
	isClosed bool
}

func (l *listener) Addr() net.Addr { return l.address }

func (l *listener) Accept() (net.Conn, error) {
	l.changed.L.Lock()
	defer l.changed.L.Unlock()
	for !l.isClosed && len(l.backlog) == 0 {
		l.changed.Wait()
	}
	if l.isClosed {
		return nil, wrapError("accept", l.address, net.ErrClosed)
	}
	accepted := l.backlog[0]
	l.backlog = l.backlog[1:]
	return accepted, nil
}

func (l *listener) Close() error {
	l.changed.L.Lock()
	defer l.changed.L.Unlock()
	if l.isClosed {
		return wrapError("close", l.address, net.ErrClosed)
	}
	l.stopListening()
	for _, c := range l.backlog {
		c.closeInOrder()
	}
	return nil
}

func (l *listener) stopListening() {
	l.isClosed = true
	delete(l.process.host.listeners, string(l.address))
	l.changed.Broadcast()
}
