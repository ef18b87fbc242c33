package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"time"

	"github.com/saltmarsh/weir/internal/ids"
)

// handshakeTimeout limits dialing, and separately the TLS handshake and the exchange of hellos.
const handshakeTimeout = 2 * time.Second

// errRejected means that the process at a peer's address answered but is not usable as that peer.
var errRejected = errors.New("handshake rejected")

func (c *connection) writeHello(h hello) error {
	_, err := c.Write(appendFrame(nil, frameHello, h.encode()))
	return err
}

// readHello reads the peer's hello. Its buffer can be discarded afterwards, because the dialer sends
// nothing between its hello and the reply, and the acceptor sends nothing more until it has received a frame.
func (c *connection) readHello() (hello, error) {
	kind, body, err := newFrameReader(c, maxHelloBytes).readFrame(maxHelloBytes)
	if err != nil {
		return hello{}, err
	}
	if kind != frameHello {
		return hello{}, fmt.Errorf("%w: first frame has type=%d, expected a hello", ErrMalformed, kind)
	}
	return decodeHello(body)
}

func (t *Transport) getMinProtocolVersion() uint16 {
	if t.config.RefusesOlderPrograms != nil && t.config.RefusesOlderPrograms() {
		return protocolVersion
	}
	return firstProtocolVersion
}

func (t *Transport) newHello(to ids.NodeID, lane Lane) hello {
	p := t.findPeer(to)
	return hello{
		helloHeader: helloHeader{
			Magic: [4]byte([]byte(helloMagic)), Version: t.getMinProtocolVersion(), Lane: lane,
			Configured: p != nil && p.configured.Load(), From: t.config.Node, To: to,
			BootEpoch: t.bootEpoch, StartPosition: t.startPosition, Witness: t.witnesses.find(to),
		},
		clusterID: t.config.ClusterID,
		address:   t.config.AdvertisedAddress,
	}
}

// checkHello judges the hello of the other end, and stops the transport if it proves a local data loss.
func (t *Transport) checkHello(h hello) (verdict, error) {
	switch {
	case h.Version < t.getMinProtocolVersion():
		return verdictWrongVersion, fmt.Errorf("%w: peer has protocol version=%d, expected %d; it may run an older release",
			errRejected, h.Version, t.getMinProtocolVersion())
	case h.Version > protocolVersion:
		return verdictWrongVersion, fmt.Errorf("%w: peer has protocol version=%d, expected %d",
			errRejected, h.Version, protocolVersion)
	case h.clusterID != t.config.ClusterID:
		return verdictWrongCluster, fmt.Errorf("%w: peer has clusterID=%q, expected %q",
			errRejected, h.clusterID, t.config.ClusterID)
	case h.To != t.config.Node || h.From == t.config.Node:
		return verdictWrongNode, fmt.Errorf("%w: hello from node=%d to node=%d reached node=%d",
			errRejected, h.From, h.To, t.config.Node)
	case h.Witness.provesDataLoss(t.bootEpoch, t.startPosition):
		err := &DataLossError{Witness: h.From, WitnessedPosition: h.Witness.Position, StartPosition: t.startPosition}
		t.stopForDataLoss(err)
		return verdictDataLoss, err
	}
	t.recordAnswer(h.From)
	if w := t.witnesses.find(h.From); w.provesDataLoss(h.BootEpoch, h.StartPosition) {
		return verdictDataLoss, fmt.Errorf("%w: node=%d started at WAL position=%d, below witnessed position=%d",
			errRejected, h.From, h.StartPosition, w.Position)
	}
	return verdictAccepted, nil
}

// isSharingOffered reports whether the connection that dialer opens for lane should also carry the frames of acceptor.
// TCP acknowledgements then travel with the replies, which saves up to half of the packets.
func isSharingOffered(lane Lane, dialer, acceptor ids.NodeID) bool {
	return lane == LaneReplication && dialer < acceptor
}

// dialPeer opens and registers a connection. The caller ends it with t.connections.release.
func (t *Transport) dialPeer(ctx context.Context, p *peer, lane Lane) (*connection, error) {
	address := p.selectAddress()
	dialContext, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	socket, err := t.config.Network.Dial(dialContext, address)
	if err != nil {
		return nil, err
	}
	config := t.config.ClientTLS
	if config != nil && config.ServerName == "" {
		config = config.Clone()
		config.ServerName, _, _ = net.SplitHostPort(address) // Dial has validated address.
	}
	c := newConnection(socket, tls.Client, config)
	defer context.AfterFunc(ctx, c.close)()
	c.isShared = isSharingOffered(lane, t.config.Node, p.id) && t.connections.isOpenBothWays(p.id)
	err = t.connections.register(c, route{peer: p.id, sends: true, receives: lane == laneSnapshot || c.isShared})
	if err == nil {
		err = t.exchangeHellos(c, p, lane)
	}
	if err != nil {
		t.connections.release(c)
		return nil, fmt.Errorf("connect to node=%d at address=%s: %w", p.id, address, err)
	}
	return c, nil
}

// exchangeHellos runs the dialer's half of the handshake.
func (t *Transport) exchangeHellos(c *connection, p *peer, lane Lane) error {
	if err := c.SetDeadline(time.Now().Add(handshakeTimeout)); err != nil {
		return err
	}
	request := t.newHello(p.id, lane)
	// This node may not have learned of the cluster version yet.
	if p.requiresNewProtocol.Load() {
		request.Version = protocolVersion
	}
	request.IsShared = c.isShared
	if err := c.writeHello(request); err != nil {
		return err
	}
	reply, err := c.readHello()
	if err != nil {
		return err
	}
	p.requiresNewProtocol.Store(reply.Version == protocolVersion)
	if _, err := t.checkHello(reply); err != nil {
		return err
	}
	if reply.From != p.id || reply.Verdict != verdictAccepted {
		return fmt.Errorf("%w: node=%d answered with verdict=%d", errRejected, reply.From, reply.Verdict)
	}
	c.peerBootEpoch = reply.BootEpoch
	c.isShared = c.isShared && reply.IsShared
	return c.SetDeadline(time.Time{})
}

// answerHello runs the acceptor's half of the handshake and registers c.
func (t *Transport) answerHello(c *connection) (*peer, hello, error) {
	defer context.AfterFunc(t.ctx, c.close)()
	if err := c.SetDeadline(time.Now().Add(handshakeTimeout)); err != nil {
		return nil, hello{}, err
	}
	request, err := c.readHello()
	if err != nil {
		return nil, hello{}, err
	}
	c.peerBootEpoch = request.BootEpoch
	c.isShared = request.IsShared && isSharingOffered(request.Lane, request.From, t.config.Node) &&
		t.connections.isOpenBothWays(request.From)
	err = t.connections.register(c, route{
		peer: request.From, receives: true, sends: request.Lane == laneSnapshot || c.isShared,
	})
	if err != nil {
		return nil, hello{}, err
	}
	request.address = resolveWildcard(request.address, c.RemoteAddr())
	var p *peer
	reply := t.newHello(request.From, request.Lane)
	reply.Version = max(reply.Version, min(request.Version, protocolVersion))
	reply.IsShared = c.isShared
	reply.Verdict, err = t.checkHello(request)
	if err == nil {
		p = t.admitPeer(request)
		if p == nil {
			reply.Verdict, err = verdictUnknownPeer, fmt.Errorf("%w: node=%d is not a peer", errRejected, request.From)
		}
	}
	if err := errors.Join(err, c.writeHello(reply)); err != nil {
		return nil, hello{}, err
	}
	return p, request, c.SetDeadline(time.Time{})
}

// resolveWildcard replaces an unspecified host in advertised, such as 0.0.0.0, with the host of remote.
func resolveWildcard(advertised string, remote net.Addr) string {
	address, err := netip.ParseAddrPort(advertised)
	source, isTCP := remote.(*net.TCPAddr)
	if err != nil || !isTCP || !address.Addr().IsUnspecified() {
		return advertised
	}
	return netip.AddrPortFrom(source.AddrPort().Addr().Unmap(), address.Port()).String()
}
