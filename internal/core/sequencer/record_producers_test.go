package sequencer

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/saltmarsh/weir/internal/record"
)

type timedRecord struct {
	value     string
	timestamp uint64
}

// commitRecords commits one attempt of a producer with CountsRecords.
func (l *testLog) commitRecords(producer Producer, records ...timedRecord) Result {
	producer.CountsRecords = true
	header := Header{RecordCount: uint32(len(records)), Producer: producer, Identity: BatchIdentity{HasBatchHash: true}}
	var body []byte
	var timestamps []uint64
	for _, source := range records {
		converted := record.Record{Value: []byte(source.value)}
		body = record.Append(body, converted)
		header.Identity.LastRecordHash = HashRecord(&converted)
		timestamps = append(timestamps, source.timestamp)
	}
	header.Identity.MinTimestamp = slices.Min(timestamps)
	header.Identity.MaxTimestamp = slices.Max(timestamps)
	return l.commitAppend(header, string(body))
}

func (l *testLog) requireRecords(expected Outcome, producer Producer, records ...timedRecord) {
	require.Equal(l.t, expected.String(), l.commitRecords(producer, records...).Outcome.String(), "%+v", producer)
}

// Two producers interleave appends that are large enough for their sequences to wrap, among restarts.
func TestLastFiveAppendsOfARecordCountingProducerAreDuplicates(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		l := createTestLog(t)
		var sent [2][]Header
		var nextSequences [2]uint64
		offsets := map[Header]uint64{}
		for step := range uint32(60) {
			sender := rapid.Uint64Range(0, 1).Draw(t, "sender")
			header := Header{
				RecordCount: rapid.SampledFrom([]uint32{1, 3, 200_000_000, 210_000_000}).Draw(t, "recordCount"),
				Producer:    Producer{ID: sender + 1, Sequence: nextSequences[sender], CountsRecords: true},
				Identity:    BatchIdentity{LastRecordHash: 1 + step},
			}
			skipping := header
			skipping.Producer.Sequence++
			l.requireAppend(skipping, "", OutcomeSequenceGap, 0)
			offsets[header] = l.state.NextOffset()
			l.requireAppend(header, "", OutcomeStored, offsets[header])
			sent[sender] = append(sent[sender][max(len(sent[sender])-4, 0):], header)
			nextSequences[sender] = (nextSequences[sender] + uint64(header.RecordCount)) % (1 << 31)

			l.restart()
			for _, retry := range sent[sender] {
				l.requireAppend(retry, "", OutcomeDuplicate, offsets[retry])
				retry.Identity.LastRecordHash++
				l.requireAppend(retry, "", OutcomePossibleDuplicate, 0)
			}
		}
	})
}

func TestNewEpochStoresOnlyNewRecords(t *testing.T) {
	l := createTestLog(t)
	l.requireRecords(OutcomeStored, Producer{ID: 1}, timedRecord{"a", 10}, timedRecord{"b", 11})
	l.restart()
	l.requireRecords(OutcomePossibleDuplicate, Producer{ID: 1, Epoch: 1}, timedRecord{"b", 11}, timedRecord{"c", 12})
	l.requireRecords(OutcomeSequenceGap, Producer{ID: 1, Epoch: 1, Sequence: 2}, timedRecord{"d", 13})
	l.requireRecords(OutcomePossibleDuplicate, Producer{ID: 1, Epoch: 2}, timedRecord{"b", 11})
	// A later timestamp is enough, and so are other contents.
	l.requireRecords(OutcomeStored, Producer{ID: 1, Epoch: 2}, timedRecord{"b", 12})
	l.requireRecords(OutcomeStored, Producer{ID: 1, Epoch: 3}, timedRecord{"e", 5})
}

func TestEvictedRecordProducerStoresOnlyNewRecords(t *testing.T) {
	l := createTestLog(t)
	stored := timedRecord{"a", 10}
	l.requireRecords(OutcomeStored, Producer{ID: 1}, stored)
	l.now += RecordProducerIdleTimeout - 1
	l.requireRecords(OutcomeDuplicate, Producer{ID: 1}, stored)
	l.now++
	l.requireRecords(OutcomePossibleDuplicate, Producer{ID: 1}, stored)
	require.Zero(t, l.state.ProducerBytes())
	l.restart()
	l.requireRecords(OutcomePossibleDuplicate, Producer{ID: 1, Epoch: 1}, stored)
	l.requireRecords(OutcomeProducerExpired, Producer{ID: 1}, timedRecord{"a", 11})
	l.requireRecords(OutcomeProducerExpired, Producer{ID: 1, Sequence: 1}, timedRecord{"b", 11})
	l.requireRecords(OutcomeStored, Producer{ID: 1, Epoch: 1}, timedRecord{"b", 11})
	l.requireRecords(OutcomeStored, Producer{ID: 2}, stored)
}

func TestSalvagedLogRefusesRetriesOfRecordProducers(t *testing.T) {
	l := createTestLog(t)
	records := StoredRecords{Timestamp: int64(10 * time.Millisecond)}
	l.applied = NewSalvagedState(records, 1, testKeyWindow)
	l.state.logState = l.applied.logState
	l.restart()
	earlierID := CreateRecordProducerID(10_000, 3)
	l.requireRecords(OutcomePossibleDuplicate, Producer{ID: earlierID}, timedRecord{"a", 10})
	// The producer's clock may have been ahead of the leader's.
	maxTimestamp := 10 + uint64(MaxTimestampLead.Milliseconds())
	l.requireRecords(OutcomePossibleDuplicate, Producer{ID: earlierID, Epoch: 1}, timedRecord{"a", maxTimestamp})
	l.requireRecords(OutcomeStored, Producer{ID: earlierID, Epoch: 1}, timedRecord{"b", maxTimestamp + 1})
	l.requireRecords(OutcomeStored, Producer{ID: CreateRecordProducerID(10_001, 1)}, timedRecord{"c", 10})
}

// renumberingClient models a client that may start a new epoch at any time, and then sends its queue from sequence 0.
type renumberingClient struct {
	// producer has the sequence of queue[0].
	producer Producer
	queue    []timedRecord
	// batchLengths divides the part of queue that was sent in this epoch.
	batchLengths []int
}

// startEpoch abandons the oldest droppedCount records.
func (c *renumberingClient) startEpoch(droppedCount int) {
	c.queue = c.queue[droppedCount:]
	c.producer.Epoch++
	c.producer.Sequence = 0
	c.batchLengths = nil
}

// sendQueue calls send with each batch that may be in flight, and returns the outcome of the first.
func (c *renumberingClient) sendQueue(send func(Producer, []timedRecord) Outcome) Outcome {
	const maxBatchLength = 3
	var outcomes []Outcome
	producer := c.producer
	for remaining := c.queue; len(remaining) > 0 && len(outcomes) < MaxStoredBatches; {
		if len(outcomes) == len(c.batchLengths) {
			c.batchLengths = append(c.batchLengths, min(len(remaining), maxBatchLength))
		}
		length := c.batchLengths[len(outcomes)]
		outcomes = append(outcomes, send(producer, remaining[:length]))
		producer.Sequence += uint64(length)
		remaining = remaining[length:]
	}
	return outcomes[0]
}

func (c *renumberingClient) handleOutcome(outcome Outcome) {
	switch length := c.batchLengths[0]; outcome {
	case OutcomeStored, OutcomeDuplicate:
		c.queue = c.queue[length:]
		c.batchLengths = c.batchLengths[1:]
		c.producer.Sequence += uint64(length)
	case OutcomePossibleDuplicate:
		c.startEpoch(length)
	default:
		c.startEpoch(0)
	}
}

// Clients with skewed clocks lose responses, abandon records and renumber, while a small quota evicts them.
func TestRenumberingAndEvictionNeverStoreTwice(t *testing.T) {
	outcomeCounts := map[Outcome]int{}
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		l := createTestLog(t)
		l.commit(EncodeControl(CommandSetProducerQuota, 4*recordProducerMemoryBytes))
		offsets := map[string]uint64{}
		send := func(producer Producer, records []timedRecord) Outcome {
			result := l.commitRecords(producer, records...)
			outcomeCounts[result.Outcome]++
			for index, sent := range records {
				offset, isStored := offsets[sent.value]
				require.False(t, isStored && result.Outcome == OutcomeStored, "seed=%d value=%s", seed, sent.value)
				isAtOffset := isStored && offset == result.Offset+uint64(index)
				require.True(t, isAtOffset || result.Outcome != OutcomeDuplicate, "seed=%d value=%s", seed, sent.value)
				if result.Outcome == OutcomeStored {
					offsets[sent.value] = result.Offset + uint64(index)
				}
			}
			return result.Outcome
		}
		var clients [6]renumberingClient
		for step := range 500 {
			l.now += time.Duration(random.IntN(3)) * time.Second
			index := random.Uint64N(uint64(len(clients)))
			client := &clients[index]
			client.producer.ID = index + 1
			for ordinal := range 1 + random.IntN(2) {
				client.queue = append(client.queue, timedRecord{fmt.Sprint(step, ordinal), uint64(l.now.Seconds()) + index})
			}
			outcome := client.sendQueue(send)
			switch random.IntN(8) {
			case 0:
				l.restart()
			case 1:
				client.startEpoch(random.IntN(len(client.queue)))
			default:
				client.handleOutcome(outcome)
			}
		}
	}
	for _, outcome := range []Outcome{OutcomeDuplicate, OutcomeProducerExpired, OutcomePossibleDuplicate} {
		require.Greater(t, outcomeCounts[outcome], 100, outcome)
		require.Greater(t, outcomeCounts[OutcomeStored], outcomeCounts[outcome], outcome)
	}
}

func TestRecordProducerBytesCoverTheHeap(t *testing.T) {
	requireProducerBytesCoverTheHeap(t, func(l *testLog, id uint64) { l.commitRecords(Producer{ID: id}, timedRecord{}) })
}
