package transport

import (
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net"
	"time"

	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/sys/socket"
)

// Lane is a class of traffic that has its own connection.
type Lane uint8

const (
	// LaneControl carries heartbeats and the messages whose type reports IsControl.
	LaneControl Lane = iota
	// LaneReplication carries all other Raft messages.
	LaneReplication
	laneSnapshot

	// LaneCount is the number of lanes that carry Raft messages.
	LaneCount = 2
)

// String returns the name of the lane.
func (l Lane) String() string {
	switch l {
	case LaneControl:
		return "control"
	case LaneReplication:
		return "replication"
	case laneSnapshot:
		return "snapshot"
	}
	return fmt.Sprintf("Lane(%d)", uint8(l))
}

const (
	// DefaultQueueLimitBytes is the default of Config.QueueLimitBytes.
	DefaultQueueLimitBytes = 16 << 20
	// DefaultWitnessTimeout is the default of Config.WitnessTimeout.
	DefaultWitnessTimeout = time.Second
)

var (
	// ErrDataLoss means that a peer witnessed a WAL position beyond the one at which this node started. The
	// node must not vote or serve under its NodeID again.
	ErrDataLoss = errors.New("data directory has lost acknowledged writes")
	// ErrClosed means that the transport has stopped.
	ErrClosed = errors.New("transport closed")
	// ErrMalformed means that a peer sent bytes that do not follow the peer protocol.
	ErrMalformed = errors.New("malformed peer frame")
)

// Handler receives the transport's events, concurrently from several goroutines. No method may call
// Transport.Close.
type Handler interface {
	// HandleMessages delivers the messages of one frame. The slice is reused after the call returns; the
	// entries of the messages belong to the handler. Blocking stalls this lane of this peer, which is the
	// intended backpressure on LaneReplication and must be brief on LaneControl.
	HandleMessages(from ids.NodeID, lane Lane, messages []raft.Message)
	// HandleLinkReset reports that messages to or from peer may have been lost, or that peer restarted.
	// It must not block.
	HandleLinkReset(peer ids.NodeID)
	// HandleDataLoss is called at most once, with an error that wraps ErrDataLoss, after the transport has
	// stopped itself.
	HandleDataLoss(err error)
}

// Config configures a Transport.
type Config struct {
	// ClusterID must be equal on both ends of a connection.
	ClusterID string
	// Node is the ID of this node.
	Node ids.NodeID
	// RefusesOlderPrograms, if not nil, reports whether a new connection needs protocolVersion. It must not block.
	RefusesOlderPrograms func() bool
	// Listener accepts plain TCP connections from peers. The transport closes it.
	Listener net.Listener
	// Network dials the peers. The default is socket.OS.
	Network socket.Network
	// AdvertisedAddress is where peers reach Listener. Peers try it when the address in their catalog
	// fails, so they follow a change of address while the catalog is down. The default is the address of Listener.
	AdvertisedAddress string
	// ServerTLS and ClientTLS enable TLS and must be set together. ServerTLS must require and verify a
	// peer certificate. An empty ClientTLS.ServerName defaults to the host of the dialed address.
	ServerTLS, ClientTLS *tls.Config
	// Handler receives messages and events.
	Handler Handler
	// DurablePosition returns the durable WAL position, which never decreases, also across restarts. It is
	// called by New and by every Outbox.Flush, so it must be cheap and safe for concurrent use.
	DurablePosition func() uint64
	// Witnesses is the last persisted result of Transport.EncodeWitnesses, or nil.
	Witnesses []byte
	// WitnessTimeout limits how long a starting node waits for unreachable peers.
	WitnessTimeout time.Duration
	// QueueLimitBytes limits the unsent bytes per peer and lane. An empty queue accepts any one frame.
	QueueLimitBytes int
	// TotalQueueLimitBytes limits the unsent bytes on LaneReplication over all peers. Zero means no such limit.
	TotalQueueLimitBytes int
	// Logger defaults to slog.Default.
	Logger *slog.Logger
}

// applyDefaults fills in unset fields and returns an error for an unusable configuration.
func (c *Config) applyDefaults() error {
	if c.Node == 0 || c.Listener == nil || c.Handler == nil || c.DurablePosition == nil {
		return errors.New("transport: Config requires Node, Listener, Handler and DurablePosition")
	}
	if (c.ServerTLS == nil) != (c.ClientTLS == nil) {
		return errors.New("transport: Config.ServerTLS and Config.ClientTLS must be set together")
	}
	if c.AdvertisedAddress == "" {
		c.AdvertisedAddress = c.Listener.Addr().String()
	}
	if len(c.ClusterID) > maxHelloStringBytes || len(c.AdvertisedAddress) > maxHelloStringBytes {
		return fmt.Errorf("transport: ClusterID=%q and AdvertisedAddress=%q must each fit in %d bytes",
			c.ClusterID, c.AdvertisedAddress, maxHelloStringBytes)
	}
	if c.WitnessTimeout == 0 {
		c.WitnessTimeout = DefaultWitnessTimeout
	}
	if c.QueueLimitBytes == 0 {
		c.QueueLimitBytes = DefaultQueueLimitBytes
	}
	if c.TotalQueueLimitBytes == 0 {
		c.TotalQueueLimitBytes = math.MaxInt
	}
	if c.Network == nil {
		c.Network = socket.OS
	}
	if c.Logger == nil {
		c.Logger = slog.Default()
	}
	return nil
}
