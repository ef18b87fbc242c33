package main

import (
	"encoding/json"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/test/process"
)

// manifest is the documented content of cluster.json.
type manifest struct {
	Nodes []struct {
		Name          string
		PID           int
		Address       string
		HTTPAddress   string `json:"http_address"`
		DataDirectory string `json:"data_dir"`
		Command       []string
	}
}

// startProcess starts a command that the end of the test kills, if it is still running.
func startProcess(t *testing.T, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
	command.Stderr = t.Output()
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	return command
}

func startDev(t *testing.T, directory string) (dev *exec.Cmd, nodes manifest, weir commandRunner) {
	manifestPath := filepath.Join(directory, "cluster.json")
	require.NoError(t, os.RemoveAll(manifestPath))
	dev = startProcess(t, process.BinaryPath, "dev", "--data-dir", directory, "--base-port", "0", "--backlog-limit-bytes",
		"2MiB")
	require.Eventually(t, func() bool {
		content, err := os.ReadFile(manifestPath)
		return err == nil && json.Unmarshal(content, &nodes) == nil
	}, commandTimeout, pollInterval)
	weir.t = t
	for _, node := range nodes.Nodes {
		weir.servers = append(weir.servers, node.Address)
	}
	return dev, nodes, weir
}

func terminateProcess(t *testing.T, command *exec.Cmd) {
	require.NoError(t, command.Process.Signal(syscall.SIGTERM))
	require.NoError(t, command.Wait())
}

func TestDevSurvivesNodeRestartAndKeepsData(t *testing.T) {
	directory := t.TempDir()
	dev, nodes, weir := startDev(t, directory)
	require.Len(t, nodes.Nodes, 3)
	first := nodes.Nodes[0]
	require.Equal(t, "n1", first.Name)
	require.DirExists(t, first.DataDirectory)
	require.Contains(t, first.Command, "--backlog-limit-bytes=2MiB")
	weir.requireFailure("in use", "dev", "--data-dir", directory, "--base-port", "0")

	// The founding node is dispensable as soon as the manifest exists.
	require.NoError(t, syscall.Kill(first.PID, syscall.SIGKILL))
	weir.requireSuccess("log", "create", "orders")
	weir.withStdin("a\n").requireSuccess("append", "orders")
	require.Contains(t, weir.requireSuccess("status"), "unreachable")
	restarted := startProcess(t, first.Command...)
	require.Eventually(t, func() bool {
		_, _, err := weir.run("verify")
		return err == nil
	}, commandTimeout, pollInterval)

	terminateProcess(t, restarted)
	terminateProcess(t, dev)
	require.ErrorIs(t, syscall.Kill(nodes.Nodes[1].PID, 0), syscall.ESRCH)

	// The ports differ, so this also covers a cluster whose nodes all change their addresses.
	dev, _, weir = startDev(t, directory)
	require.Equal(t, "a\n", weir.requireSuccess("read", "orders"))
	terminateProcess(t, dev)
}

func TestPowerLossOnEveryNodeLosesNothing(t *testing.T) {
	cluster := startCluster(t, 3, "--fault-injection")
	weir := commandRunner{t: t, servers: cluster.Addresses()}
	weir.requireSuccess("log", "create", "orders")
	weir.requireFailure("not found", "fault", "set", "--node", "absent", "--disk-full")
	weir.requireSuccess("fault", "set", "--node", "n2", "--fsync-delay", "20ms", "--disk-rate", "100MB",
		"--apply-rate", "1MiB", "--apply-entry-rate", "10", "--log", "orders", "--clock-offset", "-1h")
	weir.withStdin("a\nb\n").requireSuccess("append", "orders")
	weir.requireSuccess("fault", "clear", "--node", "n2")
	for _, node := range cluster.Nodes {
		weir.requireSuccess("fault", "power-loss", "--node", node.Name)
		<-node.Exited()
	}
	for _, node := range cluster.Nodes {
		require.NoError(t, node.Start())
	}
	require.Equal(t, "a\nb\n", weir.requireSuccess("read", "orders"))
}

func TestLossOfTheMajorityIsExplicit(t *testing.T) {
	cluster := startCluster(t, 3)
	weir := commandRunner{t: t, servers: cluster.Addresses()}
	weir.requireSuccess("log", "create", "orders")
	weir.withStdin("a\n").requireSuccess("append", "orders")
	cluster.Nodes[0].Stop()
	require.NotEqual(t, "n1", weir.describeLog("orders").Leader)
	cluster.Nodes[1].Kill()

	statusCode, body := postRecords(t, cluster.Nodes[2], "orders", `{"records": [{"value": "Yg=="}]}`)
	require.Contains(t, []int{http.StatusGatewayTimeout, http.StatusTooManyRequests}, statusCode, body)
	weir.requireFailure("unavailable", "status")
	weir.requireFailure("orders", "verify", "orders", "--timeout", "5s")
}

func TestRecoverySkipsServersThatHaveNotJoined(t *testing.T) {
	cluster := startCluster(t, 3)
	weir := commandRunner{t: t, servers: cluster.Addresses()}
	weir.requireSuccess("log", "create", "orders")
	weir.withStdin("a\n").requireSuccess("append", "orders")
	weir.requireSuccess("verify")
	lostNodes := cluster.Nodes[:2]
	for _, node := range lostNodes {
		node.Kill()
	}
	for _, node := range lostNodes {
		require.NoError(t, os.RemoveAll(node.DataDirectory))
		require.NoError(t, node.Start())
		require.Eventually(t, func() bool {
			_, err := node.FetchHTTP(t.Context(), "/healthz")
			return err == nil
		}, commandTimeout, pollInterval)
	}
	commandRunner{t: t, servers: cluster.Addresses()[:2]}.requireFailure("has not joined", "status")
	weir.requireFailure("1 of 1 logs are unavailable", "status")
	weir.requireSuccess("log", "recover", "_catalog", "--yes")
	weir.requireSuccess("log", "recover", "orders", "--yes")
	require.Equal(t, "a\n", weir.requireSuccess("read", "orders"))
}

func TestDemo(t *testing.T) {
	temporaryDirectory := t.TempDir()
	t.Setenv("TMPDIR", temporaryDirectory)
	var result struct {
		Load struct {
			Acknowledged int
			Verify       struct{ Checked, Lost int }
		}
		VerifiedLogs int `json:"verified_logs"`
	}
	commandRunner{t: t}.decodeJSON(&result, "demo", "--logs", "20", "--rate", "500", "--duration", "4s")
	require.Positive(t, result.Load.Acknowledged)
	require.Equal(t, result.Load.Acknowledged, result.Load.Verify.Checked)
	require.Zero(t, result.Load.Verify.Lost)
	require.GreaterOrEqual(t, result.VerifiedLogs, 20)
	entries, err := os.ReadDir(temporaryDirectory)
	require.NoError(t, err)
	require.Empty(t, entries)
}
