package fencing

import (
	"bytes"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/test/knownbug"
	"github.com/saltmarsh/weir/test/virtual"
	"github.com/saltmarsh/weir/test/virtual/disk"
)

func TestFormerMajorityAcknowledgesNothingAfterARecovery(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{NodeCount: 5}, func(t *testing.T, f fixture) {
		replicas := f.FindReplicas(testLog)
		f.Isolate(replicas[:2]...)
		time.Sleep(healTime)
		require.NoError(t, f.tryRecovery(replicas[2], testLog))
		err := f.tryAppend(replicas[0], testLog, "late")
		knownbug.ExpectFailure(t, "journal-7", func(t require.TestingT) { require.Error(t, err) })
		f.healPartition()
		require.Equal(t, [][]string{{"late"}, {"late"}}, f.exportArchives(testLog))
	})
}

func TestFormerMajorityStopsOnceThePeerPortHasHealed(t *testing.T) {
	t.Parallel()
	for _, logs := range [][]string{{testLog}, {catalogLog, testLog}} {
		t.Run(fmt.Sprint(logs), func(t *testing.T) {
			// Of three nodes, the former majority has the catalog's majority too.
			nodeCount := map[int]int{1: 5, 2: 3}[len(logs)]
			runFixture(t, virtual.Options{NodeCount: nodeCount}, func(t *testing.T, f fixture) {
				replicas := f.FindReplicas(testLog)
				f.Isolate(replicas[:2]...)
				time.Sleep(healTime)
				f.recoverLogs(replicas[2], logs...)
				f.appendValues(replicas[0], testLog, "late")
				f.refuseCalls(replicas[:2], f.ListOthers(replicas[:2]...))
				time.Sleep(healTime)
				require.Error(t, f.tryAppend(replicas[0], testLog, "lost"))
				f.healPartition()
				require.Equal(t, [][]string{{"late"}, {"late"}}, f.exportArchives(testLog))
			})
		})
	}
}

func TestRecoveryKeepsTheRecordsOfAMajorityThatReturnsDuringItsCommit(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{NodeCount: 8}, func(t *testing.T, f fixture) {
		catalogNodes, replicas := f.separateLogFromCatalog()
		f.Isolate(replicas[:2]...)
		f.appendValues(replicas[0], testLog, "majority")
		time.Sleep(healTime)
		// The first write of the recovery to a WAL of the catalog ends the partition.
		healNetwork := sync.OnceFunc(f.Network.Heal)
		for _, node := range catalogNodes {
			node.ObserveWrites(func(write disk.Write) {
				if strings.Contains(write.Path, "/wal/") && bytes.Contains(write.Data, []byte(testLog)) {
					healNetwork()
				}
			})
		}
		require.NoError(t, f.tryRecovery(catalogNodes[0], testLog))
		time.Sleep(2 * healTime)
		require.Equal(t, [][]string{{"majority"}, {"majority"}}, f.exportArchives(testLog))
		values, err := f.readValues(replicas[2], testLog)
		require.NoError(t, err)
		knownbug.ExpectFailure(t, "operator-6", func(t require.TestingT) { require.Contains(t, values, "majority") })
	})
}
