package virtual

import (
	"context"
	"crypto/tls"
	"net/http"
	"path/filepath"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/metadata"

	"github.com/saltmarsh/weir/internal/server/security"
	"github.com/saltmarsh/weir/internal/sys/pemfile"
)

const authorizationHeader = "authorization"

// access is what the clients of a cluster need. Without Options.IsSecure, all fields are zero.
type access struct {
	certificateDirectory string
	tlsConfig            *tls.Config
	adminToken           string
}

// issueCertificate writes real files, because certificates are not on a node's disk.
func (c *Cluster) issueCertificate(n *Node) {
	if c.access.certificateDirectory == "" {
		c.access.certificateDirectory = c.t.TempDir()
	}
	subjects := []security.NodeSubject{{Name: n.Name, Hosts: []string{n.Name}}}
	require.NoError(c.t, security.IssueCertificates(c.access.certificateDirectory, subjects, security.DefaultValidity))
	n.Settings.CertificateDirectory = filepath.Join(c.access.certificateDirectory, n.Name)
	if c.access.tlsConfig == nil {
		path := filepath.Join(c.access.certificateDirectory, security.AuthorityFileName)
		authorities, err := pemfile.LoadAuthorities(path)
		require.NoError(c.t, err)
		c.access.tlsConfig = &tls.Config{RootCAs: authorities}
	}
}

// loadNodeTLS returns the configuration with which a caller has a node's rights, or nil without certificates.
func (n *Node) loadNodeTLS() *tls.Config {
	if n.Settings.CertificateDirectory == "" {
		return nil
	}
	certificates, err := security.LoadCertificates(n.Settings.CertificateDirectory)
	require.NoError(n.cluster.t, err)
	return certificates.NewPeerConfig()
}

// WithToken makes the gRPC calls of ctx on a connection of Node.Connect carry secret instead of the admin token.
func WithToken(ctx context.Context, secret string) context.Context {
	return metadata.AppendToOutgoingContext(ctx, authorizationHeader, "Bearer "+secret)
}

// GetRequestMetadata implements credentials.PerRPCCredentials.
func (a *access) GetRequestMetadata(ctx context.Context, _ ...string) (map[string]string, error) {
	headers, _ := metadata.FromOutgoingContext(ctx)
	if a.adminToken == "" || len(headers.Get(authorizationHeader)) > 0 {
		return nil, nil
	}
	return map[string]string{authorizationHeader: "Bearer " + a.adminToken}, nil
}

// RequireTransportSecurity implements credentials.PerRPCCredentials.
func (*access) RequireTransportSecurity() bool { return false }

// secureTransport sends each request by HTTPS and, unless it has a token, with the admin token.
type secureTransport struct {
	http.RoundTripper
	adminToken string
}

func (s secureTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	request = request.Clone(request.Context())
	request.URL.Scheme = "https"
	if request.Header.Get(authorizationHeader) == "" {
		request.Header.Set(authorizationHeader, "Bearer "+s.adminToken)
	}
	return s.RoundTripper.RoundTrip(request)
}
