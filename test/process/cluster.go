// Package process is the harness of the tests that run weir as users do: nodes as processes, and commands through the
// binary. test/virtual is the one for clusters in virtual time.
package process

import (
	"cmp"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/internal/app/devcluster"
)

// BinaryPath is the weir program under test. RunTests builds it, unless WEIR_BINARY names one.
var BinaryPath = os.Getenv("WEIR_BINARY")

// RunTests calls run, usually testing.M.Run, with BinaryPath set. It returns the exit code.
func RunTests(run func() int) int {
	if BinaryPath != "" {
		return run()
	}
	return devcluster.RunWithBinary(&BinaryPath, run)
}

// Cluster is a cluster of node processes that ends with its test.
type Cluster struct {
	*devcluster.Cluster
	t *testing.T
}

// StartCluster defaults to BinaryPath and a temporary directory. A failed test prints the end of each node's diagnostic log.
func StartCluster(t *testing.T, options devcluster.Options) *Cluster {
	t.Helper()
	options.Binary = cmp.Or(options.Binary, BinaryPath)
	if options.Directory == "" {
		options.Directory = t.TempDir()
	}
	cluster, err := devcluster.Start(t.Context(), options)
	require.NoError(t, err)
	t.Cleanup(func() {
		cluster.Stop()
		if !t.Failed() {
			return
		}
		for _, node := range cluster.Nodes {
			t.Logf("diagnostic log of %s:\n%s", node.Name, node.ReadLogTail())
		}
	})
	return &Cluster{Cluster: cluster, t: t}
}

// NewClient returns a Go client that ends with the test. It has admin rights, unless options give it another token.
func (c *Cluster) NewClient(options ...client.Option) *client.Client {
	c.t.Helper()
	connected, err := client.New(c.Addresses(), append(c.ClientOptions(), options...)...)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = connected.Close() })
	return connected
}

// ListEnvironment returns the environment variables with which an admin reaches the cluster.
func (c *Cluster) ListEnvironment() []string {
	return []string{
		"WEIR_SERVERS=" + strings.Join(c.Addresses(), ","), "WEIR_URL=" + c.Nodes[0].HTTPURL,
		"WEIR_CA_CERT=" + c.AuthorityPath, "WEIR_TOKEN_FILE=" + c.TokenPath, "WEIR_TOKEN=",
	}
}
