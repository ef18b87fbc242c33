package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/ids"
)

func TestEveryChangeButOneOfThePlacementNeedsAnUpload(t *testing.T) {
	older := createLog(newTestState(), "payments")
	for name, test := range map[string]struct {
		change func(*Log)
		isSame bool
	}{
		"move":       {func(log *Log) { *log = log.StartMove([]ids.NodeID{2}) }, true},
		"trim":       {func(log *Log) { log.IsTrimmed = true }, false},
		"closing":    {func(log *Log) { log.Closing = true }, false},
		"protection": {func(log *Log) { log.Settings.IsProtected = true }, false},
	} {
		log := *older.LogByName("payments")
		test.change(&log)
		state := older.Apply(&Delta{PutLogs: []Log{log}})
		require.Equal(t, test.isSame, state.IsSameForBackup(older), name)
		require.Equal(t, test.isSame, state.IsSameForBackup(reloadState(t, older)), name)
	}
}

func TestCatalogRecordsTheLastDeletedLogOfAName(t *testing.T) {
	state := newTestState()
	require.Zero(t, state.FindLastDeletedLog("payments"))
	for _, endOffset := range []*uint64{new(uint64(0)), new(uint64(7)), nil} {
		state = createLog(state, "payments")
		expected := state.LogByName("payments").ID
		state = reloadState(t, deleteLog(state, "payments", endOffset))
		require.Equal(t, expected, state.FindLastDeletedLog("payments"))
	}
}
