package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/ids"
)

func TestShrinkExplainsTheForcedTermOfAnUnrecordedRecovery(t *testing.T) {
	const forcedTerm, nextForcedTerm = 1 << 40, 1 << 41
	log := catalog.NewLog(ids.CatalogLog, catalog.CatalogLogName, []ids.NodeID{1})
	require.False(t, isRecoveryRecorded(&log, catalog.Recovery{Survivor: log.Voters[0], Term: forcedTerm}))
	log.ShrinkTerm = forcedTerm + 1
	require.True(t, isRecoveryRecorded(&log, catalog.Recovery{Survivor: log.Voters[0], Term: forcedTerm}))
	require.False(t, isRecoveryRecorded(&log, catalog.Recovery{Survivor: log.Voters[0], Term: nextForcedTerm}))
}
