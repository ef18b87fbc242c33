//go:build acceptance

package acceptance

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/app/devcluster"
	"github.com/saltmarsh/weir/test/process"
)

var repositoryDirectory string

func TestMain(m *testing.M) {
	var err error
	repositoryDirectory, err = filepath.Abs("../..")
	if err != nil {
		panic(err)
	}
	os.Exit(process.RunTests(m.Run))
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
	stdout, _, err := process.Command{Program: program, Directory: r.directory, Environment: r.environment}.Run(r.t.Context(), arguments...)
	require.NoError(r.t, err)
	return stdout
}

// startCluster starts three nodes, and returns the environment variables with which an admin reaches them.
func startCluster(t *testing.T, isSecure bool, nodeArguments ...string) (*devcluster.Cluster, []string) {
	t.Helper()
	return startClusterOf(t, devcluster.Options{NodeCount: 3, Secure: isSecure, NodeArguments: nodeArguments})
}

// startClusterOf is startCluster with the given options, in a temporary directory.
func startClusterOf(t *testing.T, options devcluster.Options) (*devcluster.Cluster, []string) {
	t.Helper()
	cluster := process.StartCluster(t, options)
	return cluster.Cluster, cluster.ListEnvironment()
}
