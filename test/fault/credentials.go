package fault

import (
	"context"
	"crypto/tls"
	"os"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/saltmarsh/weir/internal/sys/pemfile"
)

func (r *Run) loadCredentials() {
	authorities, err := pemfile.LoadAuthorities(r.Cluster.AuthorityPath)
	r.CheckError(err, "read the CA")
	r.TLSConfig = &tls.Config{RootCAs: authorities}
	token, err := os.ReadFile(r.Cluster.TokenPath)
	r.CheckError(err, "read the admin token")
	r.AdminToken = strings.TrimSpace(string(token))
}

// newCredentialOptions returns options with those of the cluster's transport and of token.
func (r *Run) newCredentialOptions(token string, options ...grpc.DialOption) []grpc.DialOption {
	if r.TLSConfig == nil {
		return append(options, grpc.WithTransportCredentials(insecure.NewCredentials()))
	}
	return append(options, grpc.WithTransportCredentials(credentials.NewTLS(r.TLSConfig)), grpc.WithPerRPCCredentials(bearerToken(token)))
}

// bearerToken implements credentials.PerRPCCredentials.
type bearerToken string

func (t bearerToken) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	return map[string]string{"authorization": "Bearer " + string(t)}, nil
}

func (bearerToken) RequireTransportSecurity() bool { return true }
