package security_test

import (
	"crypto/tls"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/app/devcluster"
	"github.com/saltmarsh/weir/internal/server/security"
)

func TestOnlyNodesReachThePeerPort(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 1)
	otherDirectory := t.TempDir()
	f.runAdminCommand("certs", "create", "--output-dir", otherDirectory, "n1=127.0.0.1")
	otherClusterNode := loadNodeCredential(t, filepath.Join(otherDirectory, "n1"))
	for name, caller := range map[string]credential{
		"no certificate": {}, "client certificate": f.issueClientCertificate(), "other CA": otherClusterNode,
		"node": loadNodeCredential(t, f.Nodes[0].CertificateDirectory),
	} {
		connection, err := tls.Dial("tcp", f.Nodes[0].PeerAddress, f.newTLSConfig(caller))
		require.NoError(t, err)
		// In TLS 1.3, a client learns of its rejection on the first read. An accepted one waits for the hello.
		_, err = connection.Read(make([]byte, 1))
		require.Equal(t, name != "node", strings.Contains(err.Error(), "remote error: tls"), "caller=%q err=%v",
			name, err)
		_ = connection.Close()
	}
	connection, ctx := f.dialGRPC(f.Nodes[0], otherClusterNode)
	_, err := weirv1.NewAdminServiceClient(connection).ListTokens(ctx, &weirv1.ListTokensRequest{})
	require.Error(t, err)
}

// isServingCertificate reports whether every listener of node presents the certificate in its directory.
func (f *fixture) isServingCertificate(node *devcluster.Node) bool {
	expected := loadNodeCredential(f.t, node.CertificateDirectory)
	for _, address := range []string{node.Address, node.PeerAddress, node.HTTPAddress} {
		config := f.newTLSConfig(expected)
		config.NextProtos = []string{"h2"}
		connection, err := tls.Dial("tcp", address, config)
		if err != nil {
			return false
		}
		actual := connection.ConnectionState().PeerCertificates[0]
		_ = connection.Close()
		if !actual.Equal(expected.certificate.Leaf) {
			return false
		}
	}
	return true
}

func (f *fixture) waitUntil(description string, condition func() bool) {
	for !condition() {
		require.NoError(f.t, f.ctx.Err(), "waiting until %s", description)
		time.Sleep(pollInterval)
	}
}

func TestCertificatesAndCAChangeWithoutRestart(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 3)
	f.runAdminCommand("log", "create", "pay.in")
	publisher := f.connectClient(credential{token: f.adminToken})
	_, err := publisher.AppendBatch(f.ctx, "pay.in", newBatch())
	require.NoError(t, err)

	require.NoError(t,
		os.WriteFile(filepath.Join(f.Nodes[0].CertificateDirectory, security.KeyFileName), []byte("truncated"), 0o600))
	f.waitUntil("n1 reports the invalid key", func() bool {
		return strings.Contains(readFile(t, f.Nodes[0].LogPath), "keeping the previous certificates")
	})
	_, err = f.Nodes[0].FetchHTTP(f.ctx, "/metrics")
	require.NoError(t, err)

	require.NoError(t, os.Remove(f.AuthorityPath))
	require.NoError(t, os.Remove(filepath.Join(filepath.Dir(f.AuthorityPath), security.AuthorityKeyFileName)))
	f.runAdminCommand("certs", "create", "--output-dir", filepath.Dir(f.AuthorityPath), "n1=127.0.0.1", "n2=127.0.0.1",
		"n3=127.0.0.1")
	for _, node := range f.Nodes {
		f.waitUntil(node.Name+" serves its new certificate", func() bool { return f.isServingCertificate(node) })
	}

	// A restarted node makes new connections in both directions, which only the new CA can verify.
	f.Nodes[2].Kill()
	_, err = publisher.AppendBatch(f.ctx, "pay.in", newBatch())
	require.NoError(t, err)
	require.NoError(t, f.Nodes[2].Start())
	f.waitUntil("all replicas agree", func() bool {
		_, err := f.runCommand(f.adminToken, "verify")
		return err == nil
	})
}
