package epoch

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/core/raft"
)

func TestEpochsDistinguishMoreRecoveriesThanTheyCount(t *testing.T) {
	const maxRecoveryCount = catalog.MaxHistoryNumber >> halfChecksumBits
	log := &catalog.Log{}
	var generations []uint32
	var leaderEpochs []int32
	for count := range uint64(maxRecoveryCount + 10) {
		generation := log.ComputeRecoveryGeneration()
		leaderEpoch := EncodeLeader(log, raft.CompactTerm(count<<32|1))
		require.NoError(t, CheckLeader(log, leaderEpoch))
		require.Greater(t, leaderEpoch, EncodeHistory(log, generation))
		require.Greater(t, EncodeLeader(log, raft.CompactTerm(count<<32|1<<20)), leaderEpoch)
		generations = append(generations, generation)
		leaderEpochs = append(leaderEpochs, leaderEpoch)
		log.Recoveries = append(log.Recoveries, catalog.Recovery{Offset: count})
	}
	for index, generation := range generations {
		require.Error(t, CheckLeader(log, leaderEpochs[index]))
		require.Equal(t, generation, FindGeneration(log, EncodeHistory(log, generation)))
		require.Equal(t, generation, FindGeneration(log, leaderEpochs[index]))
	}
}
