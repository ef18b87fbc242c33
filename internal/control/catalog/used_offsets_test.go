package catalog

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/test/knownbug"
)

func createLog(state *State, name string) *State {
	return state.Apply(&Delta{PutLogs: []Log{NewLog(state.NextLogID, name, []ids.NodeID{1})}})
}

// deleteLog treats a nil endOffset as unknown.
func deleteLog(state *State, name string, endOffset *uint64) *State {
	id := state.LogByName(name).ID
	delta := &Delta{DeleteLogs: []ids.LogID{id}}
	if endOffset != nil {
		delta.EndOffsets = map[uint64]uint64{uint64(id): *endOffset}
	}
	return state.Apply(delta)
}

func reloadState(t *testing.T, state *State) *State {
	decoded, err := DecodeState(state.Encode())
	require.NoError(t, err)
	return decoded
}

func findFirstOffset(state *State, name string) uint64 {
	return createLog(state, name).LogByName(name).FirstOffset
}

func TestRecreatedNameContinuesAfterItsPredecessor(t *testing.T) {
	state := newTestState()
	require.Zero(t, findFirstOffset(deleteLog(state, "payments", new(uint64(0))), "payments"), "no offset was used")
	require.GreaterOrEqual(t, findFirstOffset(deleteLog(state, "payments", nil), "payments"), uint64(skippedOffsets))

	state = reloadState(t, deleteLog(state, "payments", new(uint64(7))))
	require.Zero(t, findFirstOffset(state, "orders"))
	state = reloadState(t, createLog(state, "payments"))
	require.EqualValues(t, 8, state.LogByName("payments").FirstOffset)
	require.EqualValues(t, 21, findFirstOffset(deleteLog(state, "payments", new(uint64(20))), "payments"))
}

func TestUsedOffsetsAreBoundedAndForgetNoName(t *testing.T) {
	const nameCount, unusedCount = 3 * maxRecentNames, 5000
	state := newTestState()
	for index := range uint64(nameCount) {
		state.usedOffsets.addName(fmt.Sprint("deleted-", index), nameCount-index)
	}
	require.Less(t, len(state.Encode()), nameFilterBytes+24*maxRecentNames)
	used := reloadState(t, state).usedOffsets
	for index := range uint64(nameCount) {
		require.GreaterOrEqual(t, used.findFirstOffset(fmt.Sprint("deleted-", index)), nameCount-index)
	}
	for index := range unusedCount {
		require.Zero(t, used.findFirstOffset(fmt.Sprint("unused-", index)))
	}
}

func TestRecoveredCatalogAvoidsTheOffsetsOfItsLostHistory(t *testing.T) {
	shared := newTestState()
	lost := createLog(deleteLog(createLog(shared, "orders"), "orders", nil), "orders")
	recoverCopy := func(nonce uint64) *State {
		survivor := shared.Log(ids.CatalogLog).Voters[0]
		return reloadState(t, shared.Apply(&Delta{CatalogRecovery: &Recovery{Survivor: survivor, Nonce: nonce}}))
	}
	recovered := recoverCopy(1)
	require.Zero(t, recovered.LogByName("payments").FirstOffset)
	require.Greater(t, findFirstOffset(recovered, "orders"), lost.LogByName("orders").FirstOffset+skippedOffsets/2)
	require.Equal(t, findFirstOffset(recovered, "orders")+skipUnit, findFirstOffset(recoverCopy(2), "orders"))
}

func TestNameThatWasDeletedDuringAnUpgradeWaitsForItsEnd(t *testing.T) {
	state := newTestState()
	state.clusterVersion = ids.ClusterVersion3
	state = state.Apply(&Delta{DeleteLogs: []ids.LogID{2}, PutTombstones: []Tombstone{{Name: "payments"}}})
	require.Nil(t, state.toMessage().UsedOffsets)
	require.ErrorIs(t, state.CheckNameReuse("payments"), ErrPrecondition)
	require.NoError(t, state.CheckNameReuse("orders"))

	state = state.Apply(&Delta{ClusterVersion: ids.ClusterVersion4})
	require.NoError(t, state.CheckNameReuse("payments"))
	require.EqualValues(t, skippedOffsets, findFirstOffset(state, "payments"))
	require.Empty(t, state.tombstones)
}

func TestNameWithoutRoomForOffsetsIsRefused(t *testing.T) {
	state := deleteLog(newTestState(), "payments", new(uint64(maxFirstOffset)))
	require.ErrorIs(t, state.CheckNameReuse("payments"), ErrPrecondition)
}

func TestRecoveryBelowClusterVersion4SkipsTheLostOffsets(t *testing.T) {
	state := newTestState()
	state.clusterVersion = ids.ClusterVersion3
	recovery := Recovery{Offset: 7, Nonce: state.GenerateRecoveryNonce()}
	resumeOffset := state.ChooseResumeOffset(state.LogByName("payments"), recovery)
	knownbug.ExpectFailure(t, "former-offsets", func(t require.TestingT) { require.Greater(t, resumeOffset, recovery.Offset) })
}

func TestNameThatV030HasDeletedContinuesAfterItsOffsets(t *testing.T) {
	state := newTestState()
	state.clusterVersion = ids.ClusterVersion3
	state = deleteLog(state, "payments", nil).Apply(&Delta{ClusterVersion: ids.ClusterVersion4})
	firstOffset := findFirstOffset(state, "payments")
	knownbug.ExpectFailure(t, "former-offsets", func(t require.TestingT) { require.Positive(t, firstOffset) })
}
