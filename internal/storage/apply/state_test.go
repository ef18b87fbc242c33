package apply

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/core/checkpoint"
	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/storage/store"
)

func TestUnknownVersionInEachPartOfACheckpointIsRefused(t *testing.T) {
	state, err := DecodeState(checkpoint.Checkpoint{})
	require.NoError(t, err)
	saved := state.CreateCheckpoint()
	sizeBytes := len(checkpoint.Append(nil, &saved))
	storeOffset := sizeBytes - len(saved.Store)
	sequencerOffset := storeOffset - len(saved.Sequencer)
	configurationOffset := sequencerOffset - len(raft.AppendConfiguration(nil, saved.Configuration))
	for _, versionOffset := range []int{0, configurationOffset, sequencerOffset, storeOffset} {
		encoded := checkpoint.Append(nil, &saved)
		encoded[versionOffset] = 99
		decoded, err := checkpoint.Decode(encoded)
		if err == nil {
			_, err = DecodeState(decoded)
		}
		require.Regexp(t, "version.99", err, "versionOffset=%d", versionOffset)
		// A replica with corrupt data would be deleted and rebuilt.
		require.NotErrorIs(t, err, store.ErrCorrupt, "versionOffset=%d", versionOffset)
	}
}
