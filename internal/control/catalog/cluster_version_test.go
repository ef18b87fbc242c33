package catalog

import (
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/ids"
)

// The bodies that the encoder of format 1 has returned for newTestState, and for the delta of TestFormat1IsDecoded.
const (
	format1State = "07636c75737465720104030301026e3100000000000661637469766502026e3200000000000661637469766503026e3300000000000661" +
		"63746976650201085f636174616c6f67010101010000000200000002087061796d656e74730303010102020303000000040080c0e285e3" +
		"6800010561646d696e403262623830643533376231646133653338626433303336316161383535363836626465306561636437313632666566366132356665393762663532376132356200"
	format1Delta = "016e000000010201066c65646765720468617368010472656164047061792e00"
)

func decodeHex(t testing.TB, text string) []byte {
	data, err := hex.DecodeString(text)
	require.NoError(t, err)
	return data
}

func newVersion1State(t *testing.T) *State {
	state, err := DecodeState(addHeader(firstFormatVersion, decodeHex(t, format1State)))
	require.NoError(t, err)
	return state
}

func TestFormat1IsDecoded(t *testing.T) {
	expected := newTestState()
	expected.clusterVersion = ids.ClusterVersion1
	require.Equal(t, expected.Encode(), newVersion1State(t).Encode())

	delta, err := DecodeDelta(addHeader(firstFormatVersion, decodeHex(t, format1Delta)))
	require.NoError(t, err)
	grants := []Grant{{Right: RightRead, Prefix: "pay."}, {Right: RightCursor, Prefix: "pay."}}
	require.Equal(t, &Delta{
		Nonce: "n", DeleteLogs: []ids.LogID{2}, PutTokens: []Token{{Name: "ledger", Hash: "hash", Grants: grants}},
	}, delta)
}

func TestClusterVersionNeitherFallsNorExceedsTheSupportedOne(t *testing.T) {
	state := newVersion1State(t).Apply(&Delta{ClusterVersion: ids.ClusterVersion4}, &Delta{ClusterVersion: ids.ClusterVersion3})
	decoded, err := DecodeState(state.Encode())
	require.NoError(t, err)
	require.Equal(t, ids.ClusterVersion4, decoded.ClusterVersion())

	_, err = DecodeState(state.Apply(&Delta{ClusterVersion: ids.MaxClusterVersion + 1}).Encode())
	require.ErrorIs(t, err, ErrFormatVersion)
}
