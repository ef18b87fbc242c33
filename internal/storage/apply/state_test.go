package apply

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/core/replica"
	"github.com/saltmarsh/weir/internal/storage/store"
)

func TestUnknownVersionInEachPartOfACheckpointIsRefused(t *testing.T) {
	state, err := decodeAppliedState(replica.Checkpoint{})
	require.NoError(t, err)
	checkpoint := state.createCheckpoint()
	sizeBytes := len(replica.AppendCheckpoint(nil, &checkpoint))
	storeOffset := sizeBytes - len(checkpoint.Store)
	sequencerOffset := storeOffset - len(checkpoint.Sequencer)
	configurationOffset := sequencerOffset - len(raft.AppendConfiguration(nil, checkpoint.Configuration))
	for _, versionOffset := range []int{0, configurationOffset, sequencerOffset, storeOffset} {
		encoded := replica.AppendCheckpoint(nil, &checkpoint)
		encoded[versionOffset] = 99
		decoded, err := replica.DecodeCheckpoint(encoded)
		if err == nil {
			_, err = decodeAppliedState(decoded)
		}
		require.Regexp(t, "version.99", err, "versionOffset=%d", versionOffset)
		// A replica with corrupt data would be deleted and rebuilt.
		require.NotErrorIs(t, err, store.ErrCorrupt, "versionOffset=%d", versionOffset)
	}
}
