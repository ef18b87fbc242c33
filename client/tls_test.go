package client_test

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"net/http/httptest"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/internal/server/security"
	"github.com/saltmarsh/weir/test/virtual/bubble"
)

// The followers are trusted, and redirect every call to the leader.
func TestRefusedCertificateOfTheLeaderIsNamed(t *testing.T) {
	bubble.RunParallel(t, func(t *testing.T) {
		trustedSource := httptest.NewTLSServer(nil)
		trustedSource.Close()
		roots := x509.NewCertPool()
		roots.AddCert(trustedSource.Certificate())
		directory := t.TempDir()
		subjects := []security.NodeSubject{{Name: "n1", Hosts: []string{"127.0.0.1"}}}
		require.NoError(t, security.IssueCertificates(directory, subjects, security.DefaultValidity))
		untrusted, err := tls.LoadX509KeyPair(
			filepath.Join(directory, "n1",
				security.CertificateFileName), filepath.Join(directory, "n1", security.KeyFileName))
		require.NoError(t, err)
		var leaderAddress atomic.Value
		selectCertificate := func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
			if hello.Conn.LocalAddr().String() == leaderAddress.Load() {
				return &untrusted, nil
			}
			return &trustedSource.TLS.Certificates[0], nil
		}
		cluster := startNodes(t, 3, grpc.Creds(credentials.NewTLS(&tls.Config{GetCertificate: selectCertificate})))
		leaderAddress.Store(cluster.Addresses()[0])
		cluster.CreateLogs(testLog)
		c := connectClient(t, cluster, client.WithTLS(&tls.Config{RootCAs: roots}))

		reader := c.NewReader(testLog, client.Position{})
		defer reader.Close()
		ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
		defer cancel()
		_, err = reader.Next(ctx)
		assert.ErrorIs(t, err, client.ErrCertificate)
		assert.ErrorContains(t, err, "unknown authority")
		err = appendWithTimeout(t, c, newBatch("value"))
		assert.ErrorIs(t, err, client.ErrTimeout)
		assert.ErrorContains(t, err, "unknown authority")
		assert.ErrorContains(t, err, cluster.Addresses()[0])
	})
}
