package objectstore

// This file has the HTTP connections to a bucket.

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"
	"time"

	"github.com/saltmarsh/weir/internal/sys/socket"
)

func newTransport(options Options) *http.Transport {
	return &http.Transport{
		Proxy: http.ProxyFromEnvironment,
		DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
			// net/http detaches a dial from its request, so ctx has no deadline.
			ctx, cancel := context.WithTimeout(ctx, options.AttemptTimeout)
			defer cancel()
			connection, err := options.Network.Dial(ctx, address)
			if err != nil {
				return nil, err
			}
			return &countingConnection{Conn: connection}, nil
		},
		TLSClientConfig:     options.TLSConfig,
		TLSHandshakeTimeout: options.AttemptTimeout,
		DisableCompression:  true,
		// This includes the dials that have outlived their requests.
		MaxConnsPerHost:     options.MaxRequests,
		MaxIdleConns:        options.MaxRequests,
		MaxIdleConnsPerHost: options.MaxRequests,
		IdleConnTimeout:     time.Minute,
	}
}

// progressTransport makes the bytes of a request's connection its progress.
type progressTransport struct{ transport *http.Transport }

func (t progressTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	achieved := getProgress(request.Context())
	trace := &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) { achieved.connection.Store(unwrapConnection(info.Conn)) }}
	return t.transport.RoundTrip(request.WithContext(httptrace.WithClientTrace(request.Context(), trace)))
}

func unwrapConnection(connection net.Conn) *countingConnection {
	if encrypted, isTLS := connection.(*tls.Conn); isTLS {
		return unwrapConnection(encrypted.NetConn())
	}
	counting, _ := connection.(*countingConnection)
	return counting
}

type countingConnection struct {
	net.Conn
	transferredBytes atomic.Int64
}

func (c *countingConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	c.transferredBytes.Add(int64(count))
	return count, err
}

func (c *countingConnection) Write(data []byte) (int, error) {
	count, err := c.Conn.Write(data)
	c.transferredBytes.Add(int64(count))
	return count, err
}

// countBytes includes the acknowledged bytes, because a slow link takes minutes for what the kernel has accepted at once.
func (c *countingConnection) countBytes() int64 {
	info, _ := socket.ReadTCPInfo(c.Conn)
	return c.transferredBytes.Load() + info.AcknowledgedBytes
}
