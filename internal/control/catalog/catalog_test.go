package catalog

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/ids"
)

func newTestState() *State {
	payments := NewLog(2, "payments", []ids.NodeID{1, 2, 3})
	payments.Settings.RetentionAge = time.Hour
	return NewState("cluster", Node{Name: "n1"}, Token{Name: "admin", Hash: HashSecret("secret")}).Apply(&Delta{
		PutNodes: []Node{{ID: 2, Name: "n2", State: NodeActive}, {ID: 3, Name: "n3", State: NodeActive}},
		PutLogs:  []Log{payments},
	})
}

func TestApplyLeavesTheOldStateUnchanged(t *testing.T) {
	before := newTestState()
	encoded := before.Encode()
	after := before.Apply(&Delta{DeleteLogs: []ids.LogID{2}}, &Delta{
		DeleteNodes: []ids.NodeID{3}, DeleteTokens: []string{HashSecret("secret")},
	})

	require.Equal(t, encoded, before.Encode())
	require.Equal(t, before.Version+2, after.Version)
	require.Nil(t, after.LogByName("payments"))
	require.Empty(t, after.Logs())
	require.Empty(t, after.Tokens())
	require.Equal(t, []ids.NodeID{1, 2}, after.NodeIDs())
}

func TestIDsOfDeletedEntriesSurviveEncoding(t *testing.T) {
	state := newTestState().Apply(&Delta{DeleteLogs: []ids.LogID{2}, DeleteNodes: []ids.NodeID{3}})
	decoded, err := DecodeState(state.Encode())
	require.NoError(t, err)
	require.Equal(t, ids.LogID(3), decoded.NextLogID)
	require.Equal(t, ids.NodeID(4), decoded.NextNodeID)
	require.Equal(t, state.Encode(), decoded.Encode())
}

func TestOnlyAStateThatSawTheRemovalReportsIt(t *testing.T) {
	initial := newTestState()
	old := initial.Log(2).ReplicaOn(3)
	moving := initial.Apply(&Delta{PutLogs: []Log{initial.Log(2).StartMove([]ids.NodeID{1, 2, 4})}})
	added := moving.Log(2).ReplicaOn(4)
	moved := moving.Apply(&Delta{PutLogs: []Log{moving.Log(2).FinishMove()}})

	require.False(t, initial.IsReplicaRemoved(2, added), "a replica newer than the state")
	require.False(t, initial.IsReplicaRemoved(3, added), "a log newer than the state")
	require.False(t, moving.IsReplicaRemoved(2, old), "a retiring replica")
	require.True(t, moved.IsReplicaRemoved(2, old))
	require.False(t, moved.IsReplicaRemoved(2, added))
	require.True(t, moved.Apply(&Delta{DeleteLogs: []ids.LogID{2}}).IsReplicaRemoved(2, added))
}

func TestReplicaIDsAreNeverReused(t *testing.T) {
	initial := NewLog(2, "payments", []ids.NodeID{1, 2, 3})
	moving := initial.StartMove([]ids.NodeID{1, 2, 4})

	reversed := moving.StartMove([]ids.NodeID{1, 2, 3})
	require.Equal(t, initial.Voters, reversed.Voters, "a retiring replica still has its state")
	require.Equal(t, []ids.ReplicaID{moving.ReplicaOn(4)}, reversed.Retiring)

	returned := moving.FinishMove().StartMove([]ids.NodeID{1, 2, 3})
	require.Greater(t, returned.ReplicaOn(3).Generation(), moving.ReplicaOn(4).Generation())
	require.Equal(t, initial.Voters, returned.InitialVoters)

	renewed := initial.RenewReplica(initial.ReplicaOn(2))
	require.Equal(t, ids.NewReplicaID(2, 4), renewed.ReplicaOn(2))
	require.Equal(t, ids.NewReplicaID(2, 2), initial.ReplicaOn(2))
}

func TestValidateName(t *testing.T) {
	for _, name := range []string{"a", "Merchant-7.eu_west", strings.Repeat("x", MaxNameLength)} {
		require.NoError(t, ValidateName("node", name))
	}
	for _, name := range []string{
		"", "../x", "a/b", "a b", "a\n", ".hidden", "-flag", CatalogLogName, "é", strings.Repeat("x", MaxNameLength+1),
	} {
		require.ErrorIs(t, ValidateName("node", name), ErrInvalidArgument, "name=%q", name)
	}
}

func TestLargestDeltaFitsInAnAppend(t *testing.T) {
	var delta Delta
	for i := range MaxLogsPerDelta {
		log := NewLog(ids.LogID(1_000_000+i), strings.Repeat("x",
			MaxLogNameLength), []ids.NodeID{9001, 9002, 9003, 9004, 9005})
		log.Settings = Settings{RetentionBytes: 1 << 50, RetentionAge: 1 << 60, IdempotencyWindow: 1 << 60}
		delta.PutLogs = append(delta.PutLogs, log.StartMove([]ids.NodeID{9006, 9007, 9008, 9009, 9010}))
	}
	require.Less(t, len(encodeMessage(delta.toMessage())), 1<<20)
}

func TestDecodeRejectsEveryBitFlip(t *testing.T) {
	encoded := newTestState().Encode()
	for i := range encoded {
		encoded[i] ^= 0x10
		_, err := DecodeState(encoded)
		require.ErrorIs(t, err, ErrCorrupt, "index=%d", i)
		encoded[i] ^= 0x10
	}
}

func TestDecodeRejectsAnUnknownVersion(t *testing.T) {
	_, err := DecodeState(addHeader(formatVersion+1, newTestState().Encode()[headerBytes:]))
	require.ErrorIs(t, err, ErrFormatVersion)
}

func FuzzDecode(f *testing.F) {
	delta := &Delta{DeleteLogs: []ids.LogID{1, 2}}
	f.Add(byte(formatVersion), newTestState().Encode()[headerBytes:])
	f.Add(byte(formatVersion), encodeMessage(delta.toMessage())[headerBytes:])
	f.Add(byte(firstFormatVersion), decodeHex(f, format1State))
	f.Add(byte(firstFormatVersion), decodeHex(f, format1Delta))
	f.Fuzz(func(t *testing.T, version byte, body []byte) {
		_, _ = DecodeDelta(body)
		// A valid header lets the input reach the code behind the checksum.
		if delta, err := DecodeDelta(addHeader(version, body)); err == nil {
			newTestState().Apply(delta).Encode()
		}
		if state, err := DecodeState(addHeader(version, body)); err == nil {
			_, err = DecodeState(state.Encode())
			require.NoError(t, err)
		}
	})
}
