package client_test

import (
	"crypto/tls"
	"crypto/x509"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/test/virtual/bubble"
)

func TestNewRejectsInvalidArguments(t *testing.T) {
	bubble.RunParallel(t, func(t *testing.T) {
		for _, servers := range [][]string{nil, {"no-port"}} {
			_, err := client.New(servers)
			require.ErrorIs(t, err, client.ErrInvalid)
		}
		servers := startNodes(t, 1).Addresses()
		for _, option := range []client.Option{
			client.WithAppendTimeout(0), client.WithRequestTimeout(-1), client.WithSilenceTimeout(time.Millisecond), client.WithBufferBytes(0),
			client.WithToken("secret\n"),
		} {
			_, err := client.New(servers, option)
			require.ErrorIs(t, err, client.ErrInvalid)
		}
	})
}

func TestTLSAndToken(t *testing.T) {
	bubble.RunParallel(t, func(t *testing.T) {
		// httptest supplies a certificate for 127.0.0.1.
		certificateSource := httptest.NewTLSServer(nil)
		certificateSource.Close()
		roots := x509.NewCertPool()
		roots.AddCert(certificateSource.Certificate())
		requireToken := func(server any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
			if !slices.Contains(metadata.ValueFromIncomingContext(stream.Context(), "authorization"), "Bearer secret") {
				return status.Error(codes.Unauthenticated, "unknown token")
			}
			return handler(server, stream)
		}
		cluster := startNodes(t, 3,
			grpc.Creds(credentials.NewServerTLSFromCert(&certificateSource.TLS.Certificates[0])), grpc.StreamInterceptor(requireToken))
		withTLS := client.WithTLS(&tls.Config{RootCAs: roots})

		c := connectClient(t, cluster, withTLS, client.WithToken("secret"))
		_, err := c.Admin().CreateLogs(t.Context(), &weirv1.CreateLogsRequest{Names: []string{testLog}})
		require.NoError(t, err)
		require.Zero(t, appendValue(t, c, "value"))

		_, err = connectClient(t, cluster, withTLS, client.WithToken("wrong")).AppendBatch(t.Context(), testLog,
			newBatch("value"))
		require.ErrorIs(t, err, client.ErrUnauthenticated)
		untrusting := connectClient(t, cluster, client.WithTLS(&tls.Config{RootCAs: x509.NewCertPool()}), client.WithToken("secret"))
		require.Error(t, appendWithTimeout(t, untrusting, newBatch("value")))
		require.Len(t, cluster.ListValues(testLog), 1)
	})
}

func TestAdminSkipsStoppedServer(t *testing.T) {
	bubble.RunParallel(t, func(t *testing.T) {
		cluster := startNodes(t, 2)
		cluster.StopNode(0)
		_, err := connectClient(t,
			cluster).Admin().CreateLogs(t.Context(), &weirv1.CreateLogsRequest{Names: []string{testLog}})
		require.NoError(t, err)
	})
}
