package sequencer

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

// rewindingProducer gives each attempt a later timestamp, as KafkaJS does.
type rewindingProducer struct {
	log       *testLog
	key       []byte
	timestamp uint64
}

func createRewindingProducer(t *testing.T) *rewindingProducer {
	return &rewindingProducer{log: createTestLog(t), key: []byte("key")}
}

func (p *rewindingProducer) sendValues(sequence uint64, values ...string) Result {
	p.timestamp++
	var records []timedRecord
	for _, value := range values {
		records = append(records, timedRecord{value, p.timestamp})
	}
	return p.log.commitKeyedRecords(Producer{ID: 1, Sequence: sequence}, p.key, records...)
}

func (p *rewindingProducer) requireOutcome(expected Outcome, sequence uint64, values ...string) {
	require.Equal(p.log.t, expected.String(), p.sendValues(sequence, values...).Outcome.String(),
		"sequence=%d values=%v", sequence, values)
	p.log.restart()
}

func TestAppendWhoseSequenceWasReusedIsRefusedUnderEverySequence(t *testing.T) {
	p := createRewindingProducer(t)
	p.requireOutcome(OutcomeStored, 0, "a", "trailer")
	p.requireOutcome(OutcomeStored, 0, "b", "c", "trailer")
	p.requireOutcome(OutcomeDuplicate, 0, "b", "c", "trailer")
	p.requireOutcome(OutcomePossibleDuplicate, 0, "a", "trailer")
	for sequence := uint64(3); sequence < 50; sequence++ {
		p.log.term++
		p.requireOutcome(OutcomePossibleDuplicate, sequence, "a", "trailer")
		p.requireOutcome(OutcomeStored, sequence, strconv.FormatUint(sequence, 10))
	}
}

func TestRegroupedOrDelayedAppendReusesNoSequence(t *testing.T) {
	p := createRewindingProducer(t)
	p.requireOutcome(OutcomeStored, 0, "a", "b")
	p.requireOutcome(OutcomePossibleDuplicate, 0, "a")
	p.requireOutcome(OutcomeSequenceGap, 0, "a", "b", "c")
	p.requireOutcome(OutcomeSequenceGap, 1, "b", "c")
	p.timestamp = 0
	p.requireOutcome(OutcomePossibleDuplicate, 0, "c", "d")
	p.requireOutcome(OutcomeStored, 0, "e")
}

func TestRecordWithoutAKeyReusesNoSequenceInOneOfSeveralPartitions(t *testing.T) {
	p := createRewindingProducer(t)
	p.key = nil
	p.requireOutcome(OutcomeStored, 0, "a")
	p.requireOutcome(OutcomePossibleDuplicate, 0, "b")
}

func TestLastAppendOfADroppedTermReusesNoSequence(t *testing.T) {
	p := createRewindingProducer(t)
	const termCount = 2 * maxFormerTerms
	for sequence := range uint64(termCount) {
		p.log.term++
		p.requireOutcome(OutcomeStored, sequence, strconv.FormatUint(sequence, 10))
	}
	p.requireOutcome(OutcomePossibleDuplicate, termCount-1, "0")
	// A producer that has reused no sequence may send equal records.
	p.requireOutcome(OutcomeStored, termCount, "0")
}

func TestReuseEndsAtTheLimitOfHashes(t *testing.T) {
	p := createRewindingProducer(t)
	for index := range 1 + maxUnconfirmedHashes {
		require.Equal(t, OutcomeStored, p.sendValues(0, strconv.Itoa(index)).Outcome)
	}
	p.requireOutcome(OutcomePossibleDuplicate, 0, "new")
	p.requireOutcome(OutcomePossibleDuplicate, 1, "0")
	p.log.requireRecords(OutcomeStored, Producer{ID: 1, Epoch: 1}, timedRecord{"0", p.timestamp})
	require.EqualValues(t, recordProducerMemoryBytes, p.log.state.ProducerBytes())
}

// The model follows sendMessages.js of KafkaJS 2.2: concurrent sends share one counter, each leader has one request in
// flight, and a failed request subtracts its records. The request to a former leader fails at any later time.
func TestRewindingProducerStoresNothingTwice(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		takeSend := func(sends *[][]string) []string {
			index := random.IntN(len(*sends))
			values := (*sends)[index]
			*sends = slices.Delete(*sends, index, index+1)
			return values
		}
		p := createRewindingProducer(t)
		var waiting, unanswered [][]string
		var sequence uint64
		offsets := map[string]uint64{}
		for step := range 200 {
			if len(unanswered) > 0 && random.IntN(1+int(seed%8)) == 0 {
				values := takeSend(&unanswered)
				sequence -= uint64(len(values))
				waiting = append(waiting, values)
			}
			if len(waiting) < 4 {
				waiting = append(waiting, slices.Repeat([]string{strconv.Itoa(step)}, 1+random.IntN(1+int(seed%3))))
			}
			values := takeSend(&waiting)
			result := p.sendValues(sequence, values...)
			if result.Outcome == OutcomeStored {
				require.NotContains(t, offsets, values[0], "seed=%d", seed)
				offsets[values[0]] = result.Offset
			} else if result.Outcome != OutcomeDuplicate {
				continue
			}
			require.Contains(t, offsets, values[0], "seed=%d", seed)
			require.Equal(t, offsets[values[0]], result.Offset, "seed=%d", seed)
			sequence += uint64(len(values))
			if random.IntN(8) == 0 {
				unanswered = append(unanswered, values)
				p.log.term++
			}
		}
	}
}
