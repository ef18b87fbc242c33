package engine

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/record"
	"github.com/saltmarsh/weir/internal/storage/apply"
	"github.com/saltmarsh/weir/internal/storage/store"
	"github.com/saltmarsh/weir/internal/storage/vfs"
)

func (n *testNode) checkDigestOf(other *testNode) error {
	digest, err := other.GetDigest(testLog)
	require.NoError(n.t, err)
	return n.CheckDigest(n.t.Context(), testLog, digest)
}

func TestDigestCoversStateOtherThanRecords(t *testing.T) {
	for name, encodeVariant := range map[string]func(variant uint64) []byte{
		"cursor":    func(variant uint64) []byte { return sequencer.EncodeSetCursor("cursor", variant) },
		"retention": sequencer.EncodeTrim,
		"producer": func(variant uint64) []byte {
			producer := sequencer.Producer{ID: 1 + variant, Sequence: ids.FirstSequence}
			header := sequencer.Header{RecordCount: 1, Producer: producer}
			return record.Append(sequencer.AppendHeader(nil, &header), record.Record{})
		},
	} {
		t.Run(name, func(t *testing.T) {
			var histories []*history
			var nodes []*testNode
			for variant := range uint64(2) {
				h := newHistory(t, 1, 0)
				header := sequencer.AppendHeader(nil, &sequencer.Header{RecordCount: 1})
				h.addEntry(t, raft.EntryClient, record.Append(header, record.Record{}))
				h.addEntry(t, raft.EntryClient, encodeVariant(variant))
				h.addAppends(t, 40, 10)
				histories = append(histories, h)
				nodes = append(nodes, startReplica(t, vfs.NewMemFS(), h, 2))
			}
			require.Equal(t, nodes[0].getEnd(), nodes[1].getEnd())
			// A digest lacks the state's hash while the checkpoint that follows a trim holds that state.
			require.Eventually(t, func() bool { return errors.Is(nodes[0].checkDigestOf(nodes[1]), store.ErrDiverged) },
				time.Minute, time.Millisecond, "at equal indexes")

			nodes[0].applyUpTo(testLog, histories[0], 35)
			nodes[1].applyUpTo(testLog, histories[1], 22)
			require.ErrorIs(t, nodes[0].checkDigestOf(nodes[1]), store.ErrDiverged, "at different indexes")
		})
	}
}

func TestDigestCoversTheConfiguration(t *testing.T) {
	h := newHistory(t, 1, 3)
	other := startReplica(t, vfs.NewMemFS(), h, 0)
	task := h.getTask(0, 3)
	task.Configuration.Learners = []ids.ReplicaID{ids.NewReplicaID(2, 1)}
	other.Submit(testLog, task)
	other.waitForIndex(other.applied, testLog, 3)
	require.ErrorIs(t, startReplica(t, vfs.NewMemFS(), h, 3).checkDigestOf(other), store.ErrDiverged)
}

func TestSampleAtAnotherIndexIsOfAnotherHistory(t *testing.T) {
	samples := apply.StateSamples{{Index: 20, Hash: 1}, {Index: 10, Hash: 1}}
	for index, expected := range map[uint64]bool{0: false, 9: false, 10: false, 11: true, 20: false, 21: true} {
		require.Equal(t, expected, samples.ContradictsSample(apply.StateSample{Index: index, Hash: 1}), "index=%d", index)
	}
}

func TestDigestsOfOneHistoryMatchAfterRestartAndSnapshot(t *testing.T) {
	h := newHistory(t, 1, 100)
	ahead := startReplica(t, vfs.NewMemFS(), h, 15)
	fs := vfs.NewMemFS()
	behind := startReplica(t, fs, h, 0)
	for index := uint64(1); index <= 85; index++ {
		switch index {
		case 25:
			behind.checkpoint(testLog)
			behind.close()
			behind = startReplica(t, fs, h, index)
		case 45:
			behind.pull(ahead, 100)
			require.NoError(t, behind.install(ahead))
		}
		ahead.applyUpTo(testLog, h, index+15)
		behind.applyUpTo(testLog, h, index)
		require.NoError(t, ahead.checkDigestOf(behind), "index=%d", index)
		require.ErrorIs(t, behind.checkDigestOf(ahead), ErrNotApplied, "index=%d", index)
	}
}
