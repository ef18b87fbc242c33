package snapshot

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/peer/transport"
	"github.com/saltmarsh/weir/internal/storage/engine"
	"github.com/saltmarsh/weir/internal/storage/store"
)

// acknowledgingStore stands for a replica whose WAL has the records up to endByte.
type acknowledgingStore struct {
	Store
	endByte uint64
}

func (s acknowledgingStore) FindAcknowledgedEnd(ids.LogID) (engine.AcknowledgedEnd, error) {
	return engine.AcknowledgedEnd{Byte: s.endByte}, nil
}

func TestTailSkipsOnlyALargeRangeAfterTheAcknowledgedRecords(t *testing.T) {
	const recordBytes, appliedCount = 10_000, 20
	for name, test := range map[string]struct {
		recordCount, acknowledgedByte uint64
		isTail                        bool
	}{
		"large lag":                   {recordCount: 1000, isTail: true},
		"acknowledged records":        {recordCount: 1000, acknowledgedByte: 5_000_000, isTail: true},
		"small lag":                   {recordCount: 40},
		"all records acknowledged":    {recordCount: 1000, acknowledgedByte: 1 << 30},
		"few records unacknowledged":  {recordCount: 1000, acknowledgedByte: 10_000_000},
		"acknowledged before applied": {recordCount: 1000, acknowledgedByte: 1, isTail: true},
	} {
		t.Run(name, func(t *testing.T) {
			leader, follower, receiver := startCluster(t, nodeSetup{options: []func(*Config){
				func(c *Config) { c.Store = acknowledgingStore{c.Store, test.acknowledgedByte} },
			}})
			w := newLogWriter(testLog)
			w.appendRecords(appliedCount, recordBytes, leader, follower, receiver)
			appliedBytes := receiver.getStoredBytes(t, testLog)
			w.appendRecords(int(test.recordCount), recordBytes, leader, follower)
			receiver.StartRecovery(Request{Log: testLog, TargetIndex: w.index, Sources: []ids.NodeID{leaderID, followerID}, AllowsTail: true})
			receiver.waitUntilRecovered(t)
			require.Equal(t, w.index, receiver.getInstalledIndex(testLog))
			missing := receiver.engine.ListMissingRanges(testLog)
			if !test.isTail {
				require.Empty(t, missing)
				receiver.requireCopyOf(t, leader, testLog, w.index)
				return
			}
			require.Len(t, missing, 1)
			keptByte := max(test.acknowledgedByte, appliedBytes)
			require.GreaterOrEqual(t, missing[0].Start.Byte, keptByte)
			require.Less(t, missing[0].Start.Byte, keptByte+sequencer.DefaultSegmentBytes/minSkipDivisor)
			require.Equal(t, missing[0].Start.Byte-appliedBytes, receiver.Stats().ReceivedBytes)
		})
	}
}

func TestWholeSnapshotAvoidsASourceThatLacksHistory(t *testing.T) {
	leader, follower, receiver := startCluster(t, nodeSetup{})
	w := newLogWriter(testLog)
	w.appendRecords(200, 10_000, leader)
	tail, err := leader.engine.CreateTail(testLog, store.Position{})
	require.NoError(t, err)
	require.NoError(t, follower.engine.InstallTail(context.Background(), testLog, tail, engine.AcknowledgedEnd{}))
	receiver.requestRecovery(testLog, w.index)
	receiver.waitUntilRecovered(t)
	receiver.requireCopyOf(t, leader, testLog, w.index)
}

func TestTruncatedTailIsRejected(t *testing.T) {
	expected := &result{Tail: engine.Tail{Start: store.Position{Byte: 1}, Keys: []sequencer.Key{{Offset: 2}, {Offset: 3}}}, isTail: true}
	encoded := expected.encode()
	decoded, err := decodeResult(encoded, true)
	require.NoError(t, err)
	require.Equal(t, expected.Keys, decoded.Keys)
	require.Equal(t, expected.Start, decoded.Start)
	for sizeBytes := range len(encoded) {
		_, err := decodeResult(encoded[:sizeBytes], true)
		require.Error(t, err)
	}
	_, err = decodeResult(nil, true)
	require.ErrorIs(t, err, transport.ErrMalformed)
}
