package fencing

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/test/virtual"
)

func TestLogsOfTheReplacedCatalogAreArchivedAndSharedLogsContinue(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{}, func(t *testing.T, f fixture) {
		f.isolateAndRecover(f.Nodes[0], catalogLog)
		f.createLog(f.Nodes[0], "orders", 1)
		f.appendValues(f.Nodes[0], "orders", "order")
		// The replaced history gets the higher version.
		for _, log := range []string{"refunds", "b", "c", "d", "e", "f"} {
			f.createLog(f.Nodes[1], log, 1)
		}
		f.appendValues(f.Nodes[1], "refunds", "refund")
		f.appendValues(f.Nodes[1], testLog, "during the partition")

		f.healPartition()
		f.requireValues(testLog, "shared", "during the partition")
		f.requireValues("orders", "order")
		for _, node := range f.Nodes {
			requireErrorCode(t, weirv1.ErrorCode_ERROR_CODE_NOT_FOUND, f.tryAppend(node, "refunds", "late"))
		}
		require.Equal(t, [][]string{{"refund"}}, f.exportArchives("refunds"))
		f.deleteArchives()
	})
}

func TestOneOfTwoRecoveredCatalogsReplacesTheOther(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{}, func(t *testing.T, f fixture) {
		f.Nodes[2].Stop()
		for _, node := range f.Nodes[:2] {
			f.isolateAndRecover(node, catalogLog, testLog)
			f.appendValues(node, testLog, node.Name)
			f.createLog(node, "orders", 1)
			f.appendValues(node, "orders", node.Name)
		}
		f.Nodes[2].Start()
		f.healPartition()

		winner, err := f.readValues(f.Nodes[0], "orders")
		require.NoError(t, err)
		f.requireValues("orders", winner...)
		f.requireValues(testLog, "shared", winner[0])
		loser := virtual.ListNames(f.ListOthers(f.FindNode(winner[0]), f.Nodes[2])...)
		require.Equal(t, [][]string{loser}, f.exportArchives("orders"))
		require.Equal(t, [][]string{loser}, f.exportArchives(testLog))
		f.deleteArchives()
	})
}

func TestReplicasDeletedInTheReplacedHistoryDoNotStartEmpty(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{NodeCount: 6}, func(t *testing.T, f fixture) {
		replicas := f.FindReplicas(testLog)
		others := f.ListOthers(replicas...)
		// One of the six nodes has no replica of the catalog.
		if !slices.Contains(f.FindReplicas(catalogLog), replicas[0]) {
			slices.Reverse(replicas)
		}
		f.isolateAndRecover(replicas[0], catalogLog)
		current := slices.Clone(replicas)
		// No replica is deleted while the isolated one is a voter.
		for index := range replicas {
			move := &weirv1.MoveReplicaRequest{Log: testLog, FromNode: replicas[index].Name, ToNode: others[index].Name}
			_, err := others[0].Admin.MoveReplica(f.newContext(time.Minute), move)
			require.NoError(t, err)
			current[index] = others[index]
			f.waitForReplicas(others[0], current...)
		}
		f.appendValues(others[0], testLog, "after the moves")
		f.healPartition()

		require.Contains(t, f.exportArchives(testLog), []string{"shared", "after the moves"})
		f.requireNoService(replicas...)
		require.NoError(t, f.tryRecovery(replicas[0], testLog))
		f.deleteArchives()
		values, err := f.readValues(replicas[0], testLog)
		require.NoError(t, err)
		require.Equal(t, []string{"shared"}, values)
	})
}

func TestLoanOfAReplacedCatalogIsUndone(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{Configure: enableLoans}, func(_ *testing.T, f fixture) {
		added := f.AddNode()
		f.isolateAndRecover(f.Nodes[0], catalogLog)
		added.Start()
		time.Sleep(time.Minute)
		f.appendValues(added, testLog, "during the loan")
		f.healPartition()
		time.Sleep(healTime)
		f.deleteArchives()
		f.requireValues(testLog, "shared", "during the loan")
	})
}

func TestNodeThatOnlyTheReplacedCatalogKnewJoinsWithItsArchives(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{}, func(t *testing.T, f fixture) {
		added := f.AddNode()
		f.isolateAndRecover(f.Nodes[0], catalogLog)
		added.Start()
		time.Sleep(time.Minute)
		f.createLog(added, "refunds", 3)
		f.appendValues(added, "refunds", "refund")
		time.Sleep(time.Second)
		f.healPartition()
		time.Sleep(healTime)
		require.Equal(t, [][]string{{"refund"}, {"refund"}, {"refund"}}, f.exportArchives("refunds"))
		f.deleteArchives()
	})
}
