package client

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestAttemptTableMatchesMap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var table attemptTable
		expected := map[uint64]attempt{}
		t.Repeat(map[string]func(*rapid.T){
			"add": func(*rapid.T) {
				sent := attempt{pending: &pendingAppend{}, number: uint32(table.nextID)}
				expected[table.add(sent)] = sent
			},
			"remove": func(t *rapid.T) {
				requestID := rapid.Uint64Range(0, table.nextID+1).Draw(t, "requestID")
				require.Equal(t, expected[requestID], table.remove(requestID))
				delete(expected, requestID)
			},
			"": func(t *rapid.T) { require.Equal(t, len(expected) == 0, table.isEmpty()) },
		})
		table.removeExpired(1)
		require.True(t, table.isEmpty())
	})
}
