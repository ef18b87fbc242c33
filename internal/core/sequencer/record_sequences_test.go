package sequencer

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// Two producers interleave appends that are large enough for their sequences to wrap, among restarts.
func TestLastFiveAppendsOfARecordCountingProducerAreDuplicates(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		state := &State{}
		var applied AppliedState
		var index uint64
		commitAppend := func(header Header) Result {
			index++
			data := AppendHeader(nil, &header)
			result := state.Sequence(index, 1, data)
			applied.Apply(index, 1, data, result)
			return result
		}
		var sent [2][]Header
		var nextSequences [2]uint64
		offsets := map[Header]uint64{}
		for range 60 {
			sender := rapid.Uint64Range(0, 1).Draw(t, "sender")
			header := Header{
				RecordCount: rapid.SampledFrom([]uint32{1, 3, 200_000_000, 210_000_000}).Draw(t, "recordCount"),
				Producer:    Producer{ID: sender + 1, Sequence: nextSequences[sender], CountsRecords: true},
			}
			skipping := header
			skipping.Producer.Sequence++
			require.Equal(t, OutcomeSequenceGap, commitAppend(skipping).Outcome)
			result := commitAppend(header)
			require.Equal(t, OutcomeStored, result.Outcome)
			offsets[header] = result.Offset
			sent[sender] = append(sent[sender][max(len(sent[sender])-4, 0):], header)
			nextSequences[sender] = (nextSequences[sender] + uint64(header.RecordCount)) % (1 << 31)

			var err error
			state, err = RestoreState(applied.Encode(nil), nil)
			require.NoError(t, err)
			for _, retry := range sent[sender] {
				require.Equal(t, Result{Outcome: OutcomeDuplicate, Offset: offsets[retry]}, commitAppend(retry))
			}
			require.LessOrEqual(t, state.producers.closedRunCount, 2*(maxRecordRuns-1))
		}
	})
}
