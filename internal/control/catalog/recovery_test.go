package catalog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/ids"
)

func TestLaterRecoveryOfACopyAtClusterVersion2Wins(t *testing.T) {
	copied := newVersion1State(t).Apply(&Delta{ClusterVersion: ids.ClusterVersion2})
	host := *copied.Nodes()[0]
	earlier := copied.Apply(&Delta{ClusterVersion: ids.ClusterVersion3}).RecoverFromCopy(host)
	time.Sleep(2 * time.Millisecond) // A nonce has the time in milliseconds.
	later := copied.RecoverFromCopy(host)
	require.NotZero(t, later.HistoryID())
	require.True(t, later.Position().IsAfter(earlier.Position()))
	require.Equal(t, ids.MaxClusterVersion, later.ClusterVersion())
}

func TestRecoveriesOfOneCopyAssignDifferentIDs(t *testing.T) {
	copied := newVersion1State(t).Apply(&Delta{ClusterVersion: ids.ClusterVersion3})
	first := copied.Apply(&Delta{CatalogRecovery: &Recovery{Offset: copied.Version, Nonce: 100}})
	second := copied.Apply(&Delta{CatalogRecovery: &Recovery{Offset: copied.Version, Nonce: 200}})
	require.NotEqual(t, first.NextNodeID, second.NextNodeID)
	require.NotEqual(t, first.Log(ids.CatalogLog).NextGeneration, second.Log(ids.CatalogLog).NextGeneration)
}

func TestOtherDeltaForTheVersionOfARecoveryIsCarriedOver(t *testing.T) {
	log := NewLog(2, "payments", []ids.NodeID{1})
	shared := NewState("cluster", Node{Name: "n1"}).Apply(&Delta{PutLogs: []Log{log}})
	setRetention := func(retentionBytes uint64) *State {
		log.Settings.RetentionBytes = retentionBytes
		return shared.Apply(&Delta{PutLogs: []Log{log}})
	}
	recovered := setRetention(1000).RecoverFromCopy(*shared.Nodes()[0])
	require.Len(t, recovered.BuildCarryOver(setRetention(2000)).PutLogs, 1)
}

func TestProtectionIsCarriedOverUnlessADeletionHasBegun(t *testing.T) {
	log := NewLog(2, "payments", []ids.NodeID{1})
	shared := NewState("cluster", Node{Name: "n1"}).Apply(&Delta{PutLogs: []Log{log}})
	protected, closing := log, log
	protected.Settings.IsProtected = true
	closing.Closing = true
	replaced := shared.Apply(&Delta{PutLogs: []Log{protected}})
	recovered := shared.RecoverFromCopy(*shared.Nodes()[0])
	require.True(t, recovered.Apply(new(recovered.BuildCarryOver(replaced))).Log(log.ID).Settings.IsProtected)
	require.Empty(t, recovered.Apply(&Delta{PutLogs: []Log{closing}}).BuildCarryOver(replaced).PutLogs)
}

func TestLostPrefixOutlastsARepeatOfItsRecovery(t *testing.T) {
	recoveries := []Recovery{{Survivor: 1, LostPrefixEnd: 40}, {Survivor: 1}, {Survivor: 2}}
	require.EqualValues(t, 40, findLostPrefixEnd(recoveries[:2]))
	require.Zero(t, findLostPrefixEnd(recoveries))
}
