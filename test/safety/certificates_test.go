package safety

import (
	"bufio"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/app/devcluster"
	"github.com/saltmarsh/weir/internal/server/security"
	"github.com/saltmarsh/weir/test/process"
)

// The command uses the Go client, with the option that the documentation recommends.
func TestRunningClientFollowsAChangeOfTheCA(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, devcluster.Options{NodeCount: 1, Secure: true})
	node := cluster.Nodes[0]
	cluster.createLogs(node, nil, "payments")
	follower := exec.CommandContext(cluster.newAdminContext(callTimeout/2), process.BinaryPath, "read", "payments", "--follow",
		"--servers", node.Address, "--ca-cert", cluster.AuthorityPath, "--token-file", cluster.TokenPath)
	output, err := follower.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, follower.Start())
	t.Cleanup(func() { _ = follower.Wait() }) // The end of its context kills it.
	lines := bufio.NewScanner(output)
	requireDelivery := func(value string) {
		_, err := cluster.appendValue(node, "payments", value, callTimeout)
		require.NoError(t, err)
		require.True(t, lines.Scan(), "the reader did not print value=%q", value)
		require.Equal(t, value, lines.Text())
	}
	requireDelivery("before")

	directory := t.TempDir()
	subject := security.NodeSubject{Name: node.Name, Hosts: []string{"127.0.0.1"}}
	require.NoError(t, security.IssueCertificates(directory, []security.NodeSubject{subject}, security.DefaultValidity))
	node.Stop()
	require.NoError(t, os.Rename(filepath.Join(directory, security.AuthorityFileName), cluster.AuthorityPath))
	require.NoError(t, os.RemoveAll(node.CertificateDirectory))
	require.NoError(t, os.Rename(filepath.Join(directory, node.Name), node.CertificateDirectory))
	require.NoError(t, node.Start())
	require.Eventually(t, func() bool {
		_, err := cluster.dialLogService(node).Read(cluster.newAdminContext(callTimeout), &weirv1.ReadRequest{Log: "payments"})
		return err == nil
	}, callTimeout, 50*time.Millisecond)
	requireDelivery("after")
}
