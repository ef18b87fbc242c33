package catalog

import (
	"fmt"
	"maps"
	legacyrand "math/rand"
	"math/rand/v2"
	"reflect"
	"slices"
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
			}
		}
	}
}

func TestOnlyChangesOfOtherNodesLogsLeaveAStateTheSame(t *testing.T) {
	before := newTestState()
	moved := before.Apply(&Delta{PutLogs: []Log{before.Log(2).StartMove([]ids.NodeID{1, 2, 4})}})
	require.True(t, moved.IsSameFor(5, before))
	require.False(t, moved.IsSameFor(3, before))
	require.False(t, moved.IsSameFor(4, before))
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
	var delta Delta
	for i := range ids.NodeID(100_000) {
		delta.PutLogs = append(delta.PutLogs, NewLog(ids.LogID(i+2), fmt.Sprint("bench-",
			i), []ids.NodeID{i%1000 + 1, (i+1)%1000 + 1, (i+2)%1000 + 1}))
	}
	state := NewState("cluster", Node{Name: "n1"}).Apply(&delta)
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
		for b.Loop() {
			_, err := DecodeState(encoded)
			require.NoError(b, err)
		}
	})
}
