package security_test

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"

	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/internal/app/devcluster"
	"github.com/saltmarsh/weir/internal/server/security"
	"github.com/saltmarsh/weir/internal/sys/pemfile"
	"github.com/saltmarsh/weir/test/machine"
	"github.com/saltmarsh/weir/test/process"
)

const (
	testTimeout  = time.Minute
	pollInterval = 50 * time.Millisecond
)

func TestMain(m *testing.M) {
	os.Exit(machine.RunShared(func() int { return process.RunTests(m.Run) }))
}

// fixture is a secured cluster. At the end of the test it checks that no secret was logged or stored.
type fixture struct {
	*process.Cluster
	t          *testing.T
	ctx        context.Context
	adminToken string
	secrets    []string
}

// credential is what a caller presents. Either field may be empty.
type credential struct {
	token       string
	certificate *tls.Certificate
}

func startFixture(t *testing.T, nodeCount int) *fixture {
	return startFixtureIn(t, t.TempDir(), nodeCount)
}

func startFixtureIn(t *testing.T, directory string, nodeCount int) *fixture {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	cluster := process.StartCluster(t, devcluster.Options{
		Directory: directory, NodeCount: nodeCount, Secure: true, NodeArguments: []string{"--log-level=debug", "--fault-injection"},
	})
	f := &fixture{Cluster: cluster, t: t, ctx: ctx}
	t.Cleanup(func() {
		cluster.Stop()
		f.requireNoStoredSecret()
	})
	f.adminToken = strings.TrimSpace(readFile(t, cluster.TokenPath))
	f.secrets = []string{f.adminToken}
	for _, node := range cluster.Nodes {
		keyLines := strings.Split(readFile(t, filepath.Join(node.CertificateDirectory, security.KeyFileName)), "\n")
		f.secrets = append(f.secrets, keyLines[2])
	}
	return f
}

func readFile(t *testing.T, path string) string {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(content)
}

func (f *fixture) requireNoStoredSecret() {
	paths := []string{f.ManifestPath()}
	for _, node := range f.Nodes {
		paths = append(paths, node.LogPath)
		require.NoError(f.t, filepath.WalkDir(node.DataDirectory, func(path string, entry os.DirEntry, err error) error {
			if err == nil && entry.Type().IsRegular() {
				paths = append(paths, path)
			}
			return err
		}))
	}
	for _, path := range paths {
		content := readFile(f.t, path)
		for index, secret := range f.secrets {
			require.False(f.t, strings.Contains(content, secret), "%s contains secret %d", path, index)
		}
	}
}

// runCommand runs weir against the cluster with token in the environment, and returns stdout and stderr.
func (f *fixture) runCommand(token string, arguments ...string) (string, error) {
	command := process.Command{Environment: append(f.ListEnvironment(), "WEIR_TOKEN_FILE=", "WEIR_TOKEN="+token)}
	stdout, stderr, err := command.Run(f.ctx, arguments...)
	return strings.TrimSpace(stdout + stderr), err
}

func (f *fixture) runAdminCommand(arguments ...string) string {
	f.t.Helper()
	output, err := f.runCommand(f.adminToken, arguments...)
	require.NoError(f.t, err, "weir %v: %s", arguments, output)
	return output
}

func (f *fixture) createToken(name, grants string, flags ...string) credential {
	secret := f.runAdminCommand(append([]string{"token", "create", name, "--grant", grants}, flags...)...)
	f.secrets = append(f.secrets, secret)
	return credential{token: secret}
}

func loadNodeCredential(t *testing.T, directory string) credential {
	keyPair, err := tls.LoadX509KeyPair(filepath.Join(directory, security.CertificateFileName),
		filepath.Join(directory, security.KeyFileName))
	require.NoError(t, err)
	return credential{certificate: &keyPair}
}

// issueClientCertificate returns a certificate that the cluster's CA signed, but not for a node.
func (f *fixture) issueClientCertificate() credential {
	authority, err := tls.LoadX509KeyPair(f.AuthorityPath,
		filepath.Join(filepath.Dir(f.AuthorityPath), security.AuthorityKeyFileName))
	require.NoError(f.t, err)
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(f.t, err)
	encoded, err := x509.CreateCertificate(rand.Reader, &x509.Certificate{
		Subject: pkix.Name{CommonName: "n1"}, NotAfter: time.Now().Add(time.Hour), ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}, authority.Leaf, key.Public(), authority.PrivateKey)
	require.NoError(f.t, err)
	return credential{certificate: &tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: key}}
}

func (f *fixture) newTLSConfig(caller credential) *tls.Config {
	authorities, err := pemfile.LoadAuthorities(f.AuthorityPath)
	require.NoError(f.t, err)
	config := &tls.Config{RootCAs: authorities}
	if caller.certificate != nil {
		// Unlike Certificates, this presents the certificate even if the server names another CA.
		config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return caller.certificate, nil }
	}
	return config
}

// dialGRPC returns a connection to node and a context whose calls carry the caller's token.
func (f *fixture) dialGRPC(node *devcluster.Node, caller credential) (*grpc.ClientConn, context.Context) {
	connection, err := grpc.NewClient(node.Address,
		grpc.WithTransportCredentials(credentials.NewTLS(f.newTLSConfig(caller))))
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = connection.Close() })
	if caller.token == "" {
		return connection, f.ctx
	}
	return connection, metadata.AppendToOutgoingContext(f.ctx, "authorization", "Bearer "+caller.token)
}

func (f *fixture) connectClient(caller credential) *client.Client {
	return f.NewClient(client.WithToken(caller.token), client.WithAppendTimeout(testTimeout))
}

func (f *fixture) sendHTTP(
	node *devcluster.Node, caller credential, method, path, body string,
) (statusCode int, responseBody string) {
	request, err := http.NewRequestWithContext(f.ctx, method, node.HTTPURL+path, strings.NewReader(body))
	require.NoError(f.t, err)
	if caller.token != "" {
		request.Header.Set("Authorization", "Bearer "+caller.token)
	}
	response, err := (&http.Transport{
		TLSClientConfig: f.newTLSConfig(caller), DisableKeepAlives: true,
	}).RoundTrip(request)
	require.NoError(f.t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(f.t, err)
	return response.StatusCode, string(content)
}
