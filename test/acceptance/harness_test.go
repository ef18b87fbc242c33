//go:build acceptance

package acceptance

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/app/devcluster"
)

var binaryPath, repositoryDirectory string

func TestMain(m *testing.M) {
	var err error
	repositoryDirectory, err = filepath.Abs("../..")
	if err != nil {
		panic(err)
	}
	os.Exit(devcluster.RunWithBinary(&binaryPath, m.Run))
}

// commandRunner runs programs in directory, with environment added to that of the test.
type commandRunner struct {
	t           *testing.T
	directory   string
	environment []string
}

// newRepositoryRunner returns a runner for a directory whose path is relative to the repository's root.
func newRepositoryRunner(t *testing.T, relativePath string, environment ...string) commandRunner {
	return commandRunner{t, filepath.Join(repositoryDirectory, relativePath), environment}
}

// requireSuccess returns the program's stdout.
func (r commandRunner) requireSuccess(program string, arguments ...string) string {
	r.t.Helper()
	var stdout, stderr strings.Builder
	command := exec.CommandContext(r.t.Context(), program, arguments...)
	command.Dir, command.Env = r.directory, append(os.Environ(), r.environment...)
	command.Stdout = &stdout
	command.Stderr = &stderr
	require.NoError(r.t, command.Run(), "%s %v\nstdout: %s\nstderr: %s", program, arguments, &stdout, &stderr)
	return stdout.String()
}

// startCluster starts three nodes, and returns the environment variables with which an admin reaches them.
func startCluster(t *testing.T, isSecure bool, nodeArguments ...string) (*devcluster.Cluster, []string) {
	t.Helper()
	return startClusterOf(t, devcluster.Options{
		Binary: binaryPath, NodeCount: 3, Secure: isSecure, NodeArguments: nodeArguments,
	})
}

// startClusterOf is startCluster with the given options, in a temporary directory.
func startClusterOf(t *testing.T, options devcluster.Options) (*devcluster.Cluster, []string) {
	t.Helper()
	options.Directory = t.TempDir()
	cluster, err := devcluster.Start(t.Context(), options)
	require.NoError(t, err)
	t.Cleanup(cluster.Stop)
	return cluster, []string{
		"WEIR_SERVERS=" + strings.Join(cluster.Addresses(), ","), "WEIR_URL=" + cluster.Nodes[0].HTTPURL,
		"WEIR_CA_CERT=" + cluster.AuthorityPath, "WEIR_TOKEN_FILE=" + cluster.TokenPath, "WEIR_TOKEN=",
	}
}
