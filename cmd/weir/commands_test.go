package main

import (
	"encoding/base64"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/app/devcluster"
	"github.com/saltmarsh/weir/test/process"
)

func TestLogCommands(t *testing.T) {
	weir := commandRunner{t: t, servers: startCluster(t, 3).Addresses()}
	weir.requireSuccess("log", "create", "orders")
	weir.requireSuccess("log", "create", "single", "--replicas", "1")
	require.Equal(t, "0\n1\n2\n", weir.withStdin("a\nb\nc\n").requireSuccess("append", "orders"))
	require.Equal(t, "a\nb\nc\n", weir.requireSuccess("read", "orders"))
	require.Equal(t, "c\n", weir.requireSuccess("read", "orders", "--from", "2"))

	description := weir.describeLog("orders")
	require.Equal(t, "orders", description.Name)
	require.Contains(t, []string{"n1", "n2", "n3"}, description.Leader)
	require.Equal(t, uint64(3), description.NextOffset)
	require.Len(t, description.Replicas, 3)
	for _, field := range []string{"node", "role", "state", "backlog_bytes", "backlog_entries", "lag_bytes"} {
		require.Contains(t, description.Replicas[0], field)
	}

	weir.requireSuccess("cursor", "set", "orders", "billing", "2")
	require.Equal(t, "2\n", weir.requireSuccess("cursor", "get", "orders", "billing"))
	require.JSONEq(t, `{"cursors": [{"name": "billing", "offset": 2, "lag_records": 1, "recovery_generation": 0}]}`,
		weir.requireSuccess("cursor", "list", "orders", "--json"))
	weir.requireSuccess("cursor", "delete", "orders", "billing")
	weir.requireFailure("not found", "cursor", "get", "orders", "billing")

	weir.requireSuccess("verify")
	require.Contains(t, weir.requireSuccess("status"), "2 logs")

	weir.requireFailure("--yes", "log", "delete", "orders")
	require.Contains(t, weir.requireSuccess("log", "list"), "orders")
	weir.requireSuccess("log", "delete", "orders", "--yes")
	require.NotContains(t, weir.requireSuccess("log", "list"), "orders")
	weir.requireSuccess("log", "create", "orders")
	// The deleted log ended at offset 3, which a consumer may hold.
	require.Equal(t, "4\n", weir.withStdin("d\n").requireSuccess("append", "orders"))
	require.Equal(t, "d\n", weir.requireSuccess("read", "orders"))
}

func TestHTTPInterface(t *testing.T) {
	cluster := startCluster(t, 4)
	commandRunner{t: t, servers: cluster.Addresses()}.requireSuccess("log", "create", "orders")
	for index, node := range cluster.Nodes {
		statusCode, body := postRecords(t, node, "orders", fmt.Sprintf(
			`{"records": [{"key": "aw==", "value": "dg=="}], "idempotencyKey": "key-%d", "expectedOffset": "%d"}`, index, index))
		require.Equal(t, http.StatusOK, statusCode, body)
		require.JSONEq(t, fmt.Sprintf(`{"offset": "%d", "duplicate": false}`, index), body)
	}
	for _, node := range cluster.Nodes {
		_, body := postRecords(t, node, "orders", `{"records": [{"key": "aw==", "value": "dg=="}], "idempotencyKey": "key-0", "expectedOffset": "0"}`)
		require.JSONEq(t, `{"offset": "0", "duplicate": true}`, body)
		for _, conflict := range []string{
			`{"records": [{"value": "b3RoZXI="}], "idempotencyKey": "key-0"}`,
			`{"records": [{"value": "dg=="}], "expectedOffset": "0"}`,
		} {
			statusCode, body := postRecords(t, node, "orders", conflict)
			require.Equal(t, http.StatusConflict, statusCode, body)
		}
		for path, expectedCount := range map[string]int{
			"records?from=0&limit=100": 4, "records?from=1&limit=2": 2, "lookup?key=aw==": 4,
		} {
			page, err := node.FetchHTTP(t.Context(), "/v1/logs/orders/"+path)
			require.NoError(t, err)
			require.Equal(t, expectedCount, strings.Count(string(page), `"offset"`), "path=%s page=%s", path, page)
		}
	}

	metrics, err := cluster.Nodes[0].FetchHTTP(t.Context(), "/metrics")
	require.NoError(t, err)
	for _, name := range []string{
		"weir_replica_backlog_peak_bytes", "weir_replica_backlog_peak_entries", "weir_replica_pauses_total",
		"weir_snapshots_installed_total", "weir_snapshot_received_bytes_total", "weir_elections_total",
		"weir_leader_transfers_total", "weir_wal_size_bytes", "weir_entry_cache_bytes",
	} {
		require.Contains(t, string(metrics), "\n"+name+" ")
	}
}

func TestBadInputIsRefusedAndLosesNothing(t *testing.T) {
	cluster := startCluster(t, 3)
	node := cluster.Nodes[0]
	weir := commandRunner{t: t, servers: cluster.Addresses()}
	weir.requireSuccess("log", "create", "orders")
	weir.withStdin("before\n").requireSuccess("append", "orders")

	weir.requireFailure(`"../x"`, "log", "create", "../x")
	weir.requireFailure("exists", "log", "create", "orders")
	weir.requireFailure("1, 3 or 5", "log", "create", "even", "--replicas", "2")
	weir.requireFailure("nodes", "log", "create", "wide", "--replicas", "5")
	weir.requireFailure("unknown command", "log", "remove", "orders")
	for _, command := range [][]string{
		{"append"}, {"read"}, {"verify"}, {"log", "describe"}, {"log", "delete", "--yes"},
	} {
		weir.withStdin("a\n").requireFailure("not found", append(command, "absent")...)
	}
	weir.withStdin(strings.Repeat("x", 1<<20+1)+"\n").requireFailure("limit", "append", "orders")
	weir.requireFailure("not HOST:PORT", "status", "--servers", "localhost")
	weir.requireFailure("fault-injection", "fault", "set", "--node", "n2", "--fsync-delay", "1s")
	weir.requireFailure("fault-injection", "fault", "power-loss", "--node", "n2")
	weir.requireFailure("already", "cluster", "init")

	halfLimitRecord := fmt.Sprintf(`{"value": %q}`, base64.StdEncoding.EncodeToString(make([]byte, 600<<10)))
	for _, body := range []string{
		`{"records": []}`, `{"records": [` + halfLimitRecord + `,` + halfLimitRecord + `]}`, `not JSON`,
	} {
		statusCode, response := postRecords(t, node, "orders", body)
		require.Equal(t, http.StatusBadRequest, statusCode, response)
	}

	for _, address := range []string{node.Address, node.PeerAddress, node.HTTPAddress} {
		connection, err := net.Dial("tcp", address)
		require.NoError(t, err)
		_, err = connection.Write(slices.Repeat([]byte{0xff}, 256))
		require.NoError(t, err)
		require.NoError(t, connection.Close())
	}

	serve := []string{
		"serve", "--name", node.Name, "--address", findFreeAddress(t), "--peer-address", findFreeAddress(t),
		"--http-address", findFreeAddress(t),
	}
	weir.requireFailure("another process", append(serve, "--data-dir", node.DataDirectory)...)
	futureDirectory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(futureDirectory,
		"identity.json"), []byte(`{"format_version": 99}`), 0o600))
	weir.requireFailure("format version 99", append(serve, "--data-dir", futureDirectory)...)

	require.Equal(t, "1\n", weir.withStdin("after\n").requireSuccess("append", "orders"))
	require.Equal(t, "before\nafter\n", weir.requireSuccess("read", "orders"))
	weir.requireSuccess("verify")
}

func findFreeAddress(t *testing.T) string {
	address, release, err := devcluster.ReserveAddress()
	require.NoError(t, err)
	t.Cleanup(release)
	return address
}

func TestMembershipCommands(t *testing.T) {
	cluster := startCluster(t, 3)
	weir := commandRunner{t: t, servers: cluster.Addresses()}
	weir.requireSuccess("log", "create", "orders")
	weir.withStdin("a\n").requireSuccess("append", "orders")
	weir.requireSuccess("log", "transfer-leader", "orders", "--to", "n2")
	require.Equal(t, "n2", weir.describeLog("orders").Leader)
	weir.requireSuccess("node", "drain", "n2")
	require.NotEqual(t, "n2", weir.describeLog("orders").Leader)
	weir.requireSuccess("node", "drain", "n2", "--cancel")

	_, err := cluster.AddNode(t.Context())
	require.NoError(t, err)
	weir.requireSuccess("log", "move", "orders", "--from", "n3", "--to", "n4")
	weir.requireSuccess("node", "decommission", "n1")
	require.NotContains(t, weir.requireSuccess("node", "list"), "n1 ")
	weir.requireSuccess("verify")
	weir.requireSuccess("log", "update", "orders", "--replicas", "1", "--yes")
	require.Len(t, weir.describeLog("orders").Replicas, 1)
	require.Equal(t, "a\n", weir.requireSuccess("read", "orders"))
}

func TestCommandsDivideWorkAtTheNodesLimits(t *testing.T) {
	weir := commandRunner{t: t, servers: startCluster(t, 1, "--max-append-bytes=4KiB").Addresses()}
	weir.requireSuccess("log", "create", "a", "--replicas", "1")
	// The input exceeds one append, and the records with the key exceed one lookup.
	var input strings.Builder
	for offset := range 12_000 {
		fmt.Fprintln(&input, offset)
	}
	require.Equal(t, input.String(),
		weir.withStdin(input.String()).requireSuccess("append", "a", "--key", "k", "--expected-offset", "0"))
	require.Equal(t, input.String(), weir.requireSuccess("read", "a", "--key", "k", "--limit", "20000"))

	weir.withStdin(input.String()).requireFailure("lines 1 to 12000", "append", "a", "--idempotency-key", "atomic")
	weir.withStdin("stored\n"+strings.Repeat("v", 5000)+"\nnever stored\n").requireFailure("lines 2 to 2", "append",
		"a")
	require.Equal(t, "stored\n", weir.requireSuccess("read", "a", "--from", "12000"))
}

func TestMoveEndsIfTheControllerUndoesIt(t *testing.T) {
	cluster := process.StartCluster(t, devcluster.Options{NodeCount: 4, Zones: []string{"a", "b", "c"}})
	weir := commandRunner{t: t, servers: cluster.Addresses()}
	weir.requireSuccess("node", "drain", "n4")
	weir.requireSuccess("log", "create", "orders")
	weir.requireSuccess("node", "drain", "n4", "--cancel")
	// The command succeeds if it polls before the controller restores zone b, which needs 10 s of health on n2.
	// The controller may then take the replica from either node of zone a.
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		var messages string
		for _, destination := range []string{"n4", "n1"} {
			_, stderr, _ := weir.run("log", "move", "orders", "--from", "n2", "--to", destination)
			messages += stderr
		}
		require.Contains(t, messages, "back to n2")
	}, commandTimeout, pollInterval)
}
