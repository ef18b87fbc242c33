package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/ids"
)

func newVersion1State(t *testing.T) *State {
	state, err := DecodeState(addHeader(firstFormatVersion, encodeStateFields(newTestState())))
	require.NoError(t, err)
	return state
}

func TestFormatFollowsTheClusterVersion(t *testing.T) {
	state := newVersion1State(t).Apply(&Delta{DeleteLogs: []ids.LogID{2}})
	require.Equal(t, ids.ClusterVersion1, state.ClusterVersion())
	require.EqualValues(t, 1, state.Encode()[checksumBytes])

	state = state.Apply(&Delta{ClusterVersion: ids.ClusterVersion2}, &Delta{ClusterVersion: ids.ClusterVersion1})
	require.EqualValues(t, 2, state.Encode()[checksumBytes])
	decoded, err := DecodeState(state.Encode())
	require.NoError(t, err)
	require.Equal(t, ids.ClusterVersion2, decoded.ClusterVersion())

	_, err = DecodeState(state.Apply(&Delta{ClusterVersion: ids.MaxClusterVersion + 1}).Encode())
	require.ErrorIs(t, err, ErrFormatVersion)
}

func TestClusterVersion1RefusesADeltaThatItsFormatWouldAlter(t *testing.T) {
	grants := []Grant{{Right: RightRead, Prefix: "pay."}, {Right: RightCursor, Prefix: "pay."}}
	delta := &Delta{PutTokens: []Token{{Name: "ledger", Hash: "hash", Grants: grants}}}
	encoded, err := delta.Encode(ids.ClusterVersion1)
	require.NoError(t, err)
	require.EqualValues(t, 1, encoded[checksumBytes])
	require.NotContains(t, string(encoded), string(RightCursor))

	delta.PutTokens[0].Grants = grants[:1]
	_, err = delta.Encode(ids.ClusterVersion1)
	require.ErrorIs(t, err, ErrPrecondition)
	_, err = delta.Encode(ids.ClusterVersion2)
	require.NoError(t, err)
}
