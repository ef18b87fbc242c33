package catalog

import (
	"fmt"
	"maps"
	legacyrand "math/rand"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"testing/quick"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/ids"
)

func TestEveryVersionKeepsItsIndexes(t *testing.T) {
	const nodeCount = 8
	random := rand.New(rand.NewPCG(1, 2))
	chooseNodes := func() []ids.NodeID {
		order := random.Perm(nodeCount)
		return []ids.NodeID{ids.NodeID(order[0] + 2), ids.NodeID(order[1] + 2), ids.NodeID(order[2] + 2)}
	}
	states := []*State{NewState("cluster", Node{Name: "n1"})}
	models := []map[ids.LogID]Log{{}}
	for range 100 {
		state := states[len(states)-1]
		model := maps.Clone(models[len(models)-1])
		delta := &Delta{}
		for _, log := range state.Logs() {
			switch random.IntN(6) {
			case 0:
				delta.DeleteLogs = append(delta.DeleteLogs, log.ID)
				delete(model, log.ID)
			case 1:
				delta.PutLogs = append(delta.PutLogs, log.FinishMove().StartMove(chooseNodes()))
			}
		}
		for id := state.NextLogID; random.IntN(15) > 0; id++ {
			delta.PutLogs = append(delta.PutLogs, NewLog(id, fmt.Sprint("log-", id), chooseNodes()))
		}
		for _, log := range delta.PutLogs {
			model[log.ID] = log
		}
		states = append(states, state.Apply(delta))
		models = append(models, model)
	}
	for version, applied := range states {
		decoded, err := DecodeState(applied.Encode())
		require.NoError(t, err)
		for _, state := range []*State{applied, decoded} {
			require.Len(t, state.Logs(), len(models[version]))
			for id := ids.CatalogLog + 1; id < state.NextLogID; id++ {
				if expected, exists := models[version][id]; exists {
					require.Equal(t, &expected, state.LogByName(expected.Name))
				} else {
					require.Nil(t, state.LogByName(fmt.Sprint("log-", id)))
				}
			}
			for node := range ids.NodeID(nodeCount + 2) {
				expected := slices.DeleteFunc(slices.Clone(state.AllLogs()), func(log *Log) bool { return log.ReplicaOn(node) == 0 })
				require.Equal(t, expected, state.LogsOn(node))
				requireNodeCounts(t, state, node, expected)
			}
			requireCopysets(t, state)
		}
	}
}

func requireNodeCounts(t *testing.T, state *State, node ids.NodeID, hosted []*Log) {
	peers := map[ids.NodeID]bool{}
	replicaCount, voterCount := 0, 0
	for _, log := range hosted {
		for replica := range log.Replicas() {
			peers[replica.Node()] = true
		}
		if log.ID != ids.CatalogLog {
			replicaCount++
		}
		if log.ID != ids.CatalogLog && slices.Contains(log.VoterNodes(), node) {
			voterCount++
		}
	}
	delete(peers, node)
	require.Equal(t, peers, state.ListPeers(node))
	require.Equal(t, replicaCount, state.CountReplicasOn(node))
	require.Equal(t, voterCount, state.CountVotersOn(node))
}

func requireCopysets(t *testing.T, state *State) {
	expected, actual := map[string]int{}, map[string]int{}
	for _, log := range state.AllLogs() {
		nodes := log.VoterNodes()
		slices.Sort(nodes[1:])
		expected[fmt.Sprint(nodes)]++
	}
	for copyset := range state.ListCopysets() {
		actual[fmt.Sprint(copyset.Nodes)] = copyset.LogCount
	}
	require.Equal(t, expected, actual)
	require.Equal(t, 3*len(state.Logs()), state.logs.requestedReplicaCount)
}

func createLargeState(logCount ids.NodeID) *State {
	var delta Delta
	for i := range logCount {
		nodes := []ids.NodeID{i%1000 + 1, (i+1)%1000 + 1, (i+2)%1000 + 1}
		delta.PutLogs = append(delta.PutLogs, NewLog(ids.LogID(i+2), fmt.Sprint("bench-", i), nodes))
	}
	return NewState("cluster", Node{Name: "n1"}).Apply(&delta)
}

func TestLongListsOfLogsOnNodesSurviveMoves(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	states := []*State{NewState("cluster", Node{Name: "n1"})}
	for version := range 60 {
		state, delta := states[version], &Delta{}
		for _, log := range state.Logs() {
			if random.IntN(8) == 0 {
				delta.PutLogs = append(delta.PutLogs, log.StartMove([]ids.NodeID{2 + ids.NodeID(random.IntN(3))}).FinishMove())
			}
		}
		for index := range ids.LogID(random.IntN(100)) {
			delta.PutLogs = append(delta.PutLogs, NewLog(state.NextLogID+index, fmt.Sprint(state.NextLogID+index), []ids.NodeID{2}))
		}
		states = append(states, state.Apply(delta))
	}
	for _, state := range states {
		for node := range ids.NodeID(5) {
			expected := slices.DeleteFunc(slices.Clone(state.AllLogs()), func(log *Log) bool { return log.ReplicaOn(node) == 0 })
			require.True(t, slices.Equal(expected, state.LogsOn(node)), "version=%d node=%d", state.Version, node)
		}
	}
}

func TestDecodedSuccessorSharesTheUnchangedLogs(t *testing.T) {
	older := createLargeState(1000)
	newer := older.Apply(&Delta{PutLogs: []Log{older.Log(7).StartMove([]ids.NodeID{1, 2, 4})}, DeleteLogs: []ids.LogID{9}})
	decoded, err := older.DecodeSuccessor(newer.Encode())
	require.NoError(t, err)
	require.Equal(t, newer.Encode(), decoded.Encode())
	require.ElementsMatch(t, []ids.LogID{7, 9}, slices.Collect(decoded.ListChangedLogs(older)))
}

func TestPagesByNameCoverEveryMatchingLogOnce(t *testing.T) {
	state := createLargeState(5000)
	var expected, actual []string
	for _, log := range state.Logs() {
		if strings.HasPrefix(log.Name, "bench-1") {
			expected = append(expected, log.Name)
		}
	}
	slices.Sort(expected)
	for page := state.ListLogsByName("bench-1", "", 30); len(page) > 0; page = state.ListLogsByName("bench-1", actual[len(actual)-1], 30) {
		require.Len(t, page, min(30, len(expected)-len(actual)))
		for _, log := range page {
			actual = append(actual, log.Name)
		}
	}
	require.Equal(t, expected, actual)
}

func TestOnlyChangesOfOtherNodesLogsLeaveAStateTheSame(t *testing.T) {
	before := newTestState()
	moved := before.Apply(&Delta{PutLogs: []Log{before.Log(2).StartMove([]ids.NodeID{1, 2, 4})}})
	require.True(t, moved.IsSameFor(5, before))
	require.False(t, moved.IsSameFor(3, before))
	require.False(t, moved.IsSameFor(4, before))
	created := before.Apply(&Delta{PutLogs: []Log{NewLog(before.NextLogID, "created", []ids.NodeID{4})}})
	require.True(t, created.IsSameFor(5, before))
	require.False(t, created.IsSameFor(4, before))
	hosted, isOtherwiseSame := created.ListCreatedLogsOn(4, before)
	require.True(t, isOtherwiseSame)
	require.Equal(t, []*Log{created.LogByName("created")}, hosted)
	for _, node := range []ids.NodeID{3, 4} {
		_, isOtherwiseSame = moved.ListCreatedLogsOn(node, before)
		require.False(t, isOtherwiseSame)
	}
	require.True(t, created.HasOnlyCreationsSince(before))
	require.False(t, moved.HasOnlyCreationsSince(before))
	for _, delta := range []Delta{
		{DeleteLogs: []ids.LogID{2}},
		{DeleteLogs: []ids.LogID{2}, PutLogs: []Log{NewLog(3, "payments", []ids.NodeID{1})}},
		{PutLogs: []Log{before.Log(ids.CatalogLog).StartMove([]ids.NodeID{2})}},
		{PutNodes: []Node{{ID: 2, Name: "n2", State: NodeDraining}}},
		{DeleteTokens: []string{HashSecret("secret")}},
	} {
		require.False(t, before.Apply(&delta).IsSameFor(5, before), "delta=%+v", delta)
	}
}

func TestEveryFieldSurvivesEncoding(t *testing.T) {
	random := legacyrand.New(legacyrand.NewSource(1))
	var delta Delta
	for delta.CatalogRecovery == nil || len(delta.PutLogs) == 0 || len(delta.PutNodes) == 0 {
		expected, ok := quick.Value(reflect.TypeFor[Delta](), random)
		require.True(t, ok)
		delta = expected.Interface().(Delta)
	}
	delta.ClusterVersion = ids.MaxClusterVersion
	actual, err := DecodeDelta(delta.Encode())
	require.NoError(t, err)
	// Formatting does not tell a nil slice from an empty one, and prints a nested pointer as an address.
	require.Equal(t, fmt.Sprintf("%+v", *delta.CatalogRecovery), fmt.Sprintf("%+v", *actual.CatalogRecovery))
	actual.CatalogRecovery = delta.CatalogRecovery
	require.Equal(t, fmt.Sprintf("%+v", delta), fmt.Sprintf("%+v", *actual))
}

// BenchmarkLargeCatalog times what every node does for one version of a catalog of 100,000 logs on 1,000 nodes.
func BenchmarkLargeCatalog(b *testing.B) {
	state := createLargeState(100_000)
	encoded := state.Encode()
	b.Run("move", func(b *testing.B) {
		for b.Loop() {
			state.Apply(&Delta{PutLogs: []Log{state.Log(2).StartMove([]ids.NodeID{1, 2, 4})}}).ListPeers(7)
		}
	})
	b.Run("create", func(b *testing.B) {
		for b.Loop() {
			state.Apply(&Delta{PutLogs: []Log{NewLog(state.NextLogID, "new", []ids.NodeID{1, 2, 4})}}).ListPeers(7)
		}
	})
	b.Run("encode", func(b *testing.B) {
		for b.Loop() {
			b.ReportMetric(float64(len(state.Encode())), "bytes")
		}
	})
	b.Run("decode", func(b *testing.B) {
		b.ReportAllocs()
		for b.Loop() {
			_, err := DecodeState(encoded)
			require.NoError(b, err)
		}
	})
}
