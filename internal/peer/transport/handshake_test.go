package transport

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"math/big"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/core/raft"
)

// dialRaw opens a socket to n that the test writes by hand.
func dialRaw(t *testing.T, n *testNode) *connection {
	socket, err := net.Dial("tcp", n.address)
	require.NoError(t, err)
	c := newConnection(socket, nil, nil)
	t.Cleanup(c.close)
	require.NoError(t, c.SetDeadline(time.Now().Add(testTimeout)))
	return c
}

func TestHandshakeVerdicts(t *testing.T) {
	a := newTestNode(t, 1)
	b := newTestNode(t, 2)
	b.setPeerNodes(a)
	for expected, change := range map[verdict]func(*hello){
		verdictAccepted:     func(*hello) {},
		verdictWrongVersion: func(h *hello) { h.Version = protocolVersion + 1 },
		verdictWrongCluster: func(h *hello) { h.clusterID = "other" },
		verdictWrongNode:    func(h *hello) { h.To = 9 },
		verdictUnknownPeer:  func(h *hello) { h.From = 9 },
	} {
		request := a.newHello(2, LaneControl)
		change(&request)
		c := dialRaw(t, b)
		require.NoError(t, c.writeHello(request))
		reply, err := c.readHello()
		require.NoError(t, err)
		require.Equal(t, expected, reply.Verdict)
	}
}

func refuseOlderPrograms(_ *testNode, config *Config) {
	config.RefusesOlderPrograms = func() bool { return true }
}

func TestOlderProgramIsRefused(t *testing.T) {
	older := newTestNode(t, 1)
	b := newTestNode(t, 2, refuseOlderPrograms)
	b.setPeerNodes(older)
	request := older.newHello(2, LaneControl)
	require.EqualValues(t, firstProtocolVersion, request.Version)
	c := dialRaw(t, b)
	require.NoError(t, c.writeHello(request))
	reply, err := c.readHello()
	require.NoError(t, err)
	require.Equal(t, verdictWrongVersion, reply.Verdict)
	require.EqualValues(t, protocolVersion, b.newHello(1, LaneControl).Version)
}

func TestNodeThatMissedTheClusterVersionConnectsBothWays(t *testing.T) {
	a := newTestNode(t, 1)
	b := newTestNode(t, 2, refuseOlderPrograms)
	a.setPeerNodes(b)
	b.setPeerNodes(a)
	waitUntil(t, "both control lanes are open", func() bool {
		return a.findPeer(2).inbound[LaneControl].Load() != nil && b.findPeer(1).inbound[LaneControl].Load() != nil
	})
}

func TestAnotherNodeAtPeerAddressCountsAsRefusal(t *testing.T) {
	a := newTestNode(t, 1)
	replacement := newTestNode(t, 3)
	replacement.setPeerNodes()
	a.setPeerNodes(&testNode{id: 2, address: replacement.address})
	waitUntil(t, "node 2 counts as refused", func() bool { return a.SamplePeers(nil)[0].Refused })
}

// withNewAuthority returns an option that gives nodes mutual TLS with one self-signed certificate.
func withNewAuthority(t *testing.T) func(*testNode, *Config) {
	publicKey, privateKey, err := ed25519.GenerateKey(rand.Reader)
	require.NoError(t, err)
	template := &x509.Certificate{
		SerialNumber: big.NewInt(1), NotAfter: time.Now().Add(time.Hour), IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)},
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey)
	require.NoError(t, err)
	certificate, err := x509.ParseCertificate(encoded)
	require.NoError(t, err)
	pool := x509.NewCertPool()
	pool.AddCert(certificate)
	config := &tls.Config{
		Certificates: []tls.Certificate{{Certificate: [][]byte{encoded}, PrivateKey: privateKey}},
		RootCAs:      pool, ClientCAs: pool, ClientAuth: tls.RequireAndVerifyClientCert, MinVersion: tls.VersionTLS13,
	}
	return func(_ *testNode, c *Config) {
		c.ServerTLS = config
		c.ClientTLS = config
	}
}

func TestMutualTLSAdmitsOnlyTheSameAuthority(t *testing.T) {
	authority := withNewAuthority(t)
	a := newTestNode(t, 1, authority)
	b := newTestNode(t, 2, authority)
	connectNodes(t, a, b)
	a.deliverMessage(t, b, raft.MessageAppend, 1)

	withoutCertificate := func(n *testNode, c *Config) {
		authority(n, c)
		c.ClientTLS = c.ClientTLS.Clone()
		c.ClientTLS.Certificates = nil
	}
	for name, other := range map[string]*testNode{
		"plain TCP":         newTestNode(t, 3),
		"another authority": newTestNode(t, 4, withNewAuthority(t)),
		"no certificate":    newTestNode(t, 5, withoutCertificate),
	} {
		other.setPeerNodes(b)
		_, err := other.dialPeer(t.Context(), other.findPeer(2), LaneControl)
		require.Error(t, err, name)
	}
	require.Len(t, b.SamplePeers(nil), 1)
}

func FuzzDecodeHello(f *testing.F) {
	valid := hello{
		helloHeader{Magic: [4]byte([]byte(helloMagic)), Version: protocolVersion, From: 1, To: 2}, "cluster",
		"127.0.0.1:1",
	}
	f.Add(valid.encode())
	f.Add(valid.encode()[:52])
	f.Fuzz(func(t *testing.T, body []byte) {
		h, err := decodeHello(body)
		if err != nil || h.Version != protocolVersion {
			return
		}
		decoded, err := decodeHello(h.encode())
		require.NoError(t, err)
		require.Equal(t, h, decoded)
	})
}
