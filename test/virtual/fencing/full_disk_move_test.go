package fencing

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/test/virtual"
)

func TestNodeThatCannotSaveTheCatalogDeletesAReplicaThatHasMoved(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{NodeCount: 4, Configure: enableFaults}, func(t *testing.T, f fixture) {
		const value = "moves away"
		f.appendValues(f.Nodes[0], testLog, value, strings.Repeat("x", 20_000))
		time.Sleep(checkpointTime)
		replicas := f.FindReplicas(testLog)
		source, target := replicas[2], f.ListOthers(replicas...)[0]
		path, _ := source.FindStoredValue([]byte(value))
		require.NotEmpty(t, path)
		f.setFaults(source, &weirv1.Faults{DiskFull: new(true)})
		time.Sleep(healTime)
		_, err := target.Admin.MoveReplica(f.newContext(time.Minute), &weirv1.MoveReplicaRequest{Log: testLog, FromNode: source.Name, ToNode: target.Name})
		require.NoError(t, err)
		time.Sleep(time.Minute)
		require.NotContains(t, source.Disk.ListFiles(virtual.DataDirectory), path)

		// Its saved catalog still lists the replica, which must not vote with an empty log.
		for _, node := range f.Nodes {
			node.Kill()
		}
		source.Start()
		time.Sleep(healTime)
		status, err := weirv1.NewAdminServiceClient(source.Connect(virtual.OperatorHost)).GetNodeStatus(t.Context(), &weirv1.GetNodeStatusRequest{})
		require.NoError(t, err)
		require.Len(t, status.Replicas, 1, "only the replica of the catalog runs: %v", status.Replicas)
	})
}
