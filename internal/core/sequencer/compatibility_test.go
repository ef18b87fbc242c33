package sequencer

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/saltmarsh/weir/internal/record"
)

// Nodes of v0.1.0 and later ones share logs during an upgrade, so entries of payload version 1 must give the same
// results and checkpoints on both. expectedHash is what this test computes on v0.1.0. The phases reach the limits
// on producers, on the results of one producer and on the results of the log.
func TestVersion1EntriesKeepTheirResults(t *testing.T) {
	const expectedHash = "0cd20b3b96d97580"
	l := createTestLog(t)
	random := rand.New(rand.NewPCG(1, 2))
	hash := xxh3.New()
	for phase, producerCount := range []uint64{1500, 4, 2, 20} {
		producers := make([]Producer, producerCount)
		acknowledges := phase < 2
		for step := range []int{20_000, 20_000, 120_000, 400_000}[phase] {
			index := random.Uint64N(producerCount)
			producer := &producers[index]
			producer.ID = uint64(phase)<<32 + index + 1
			header := Header{RecordCount: 1 + random.Uint32N(9), Producer: *producer, HasExpectedOffset: step%7 == 0}
			if random.IntN(8) == 0 {
				header.Producer.Sequence = producer.Sequence + 1 - random.Uint64N(producer.Sequence+2)>>random.IntN(12)
			}
			l.now += time.Millisecond
			result := l.commitAppend(header, "a")
			_, _ = fmt.Fprint(hash, result.Outcome, result.Offset)
			switch {
			case header.Producer.Sequence != producer.Sequence:
			case result.Outcome == OutcomeProducerExpired || (acknowledges && random.IntN(200) == 0):
				*producer = Producer{Epoch: producer.Epoch + 1, BeginIndex: l.index}
			default:
				producer.Sequence++
			}
			if acknowledges && random.IntN(3) == 0 {
				producer.FirstUnacknowledged += random.Uint64N(producer.Sequence - producer.FirstUnacknowledged + 1)
			}
			if step%10_000 == 9999 {
				_, _ = hash.Write(l.applied.Encode(nil))
			}
		}
		l.restart()
		l.now += ProducerIdleTimeout / 2
	}
	require.Equal(t, expectedHash, fmt.Sprintf("%016x", hash.Sum64()))
}

// Entries of payload version 2 must give the same results and checkpoints as on v0.2.0, which computed expectedHash.
func TestVersion2EntriesKeepTheirResults(t *testing.T) {
	const expectedHash = "894bdf96d18cc42d"
	l := createTestLog(t)
	l.commit(EncodeControl(CommandSetProducerQuota, 2000))
	random := rand.New(rand.NewPCG(1, 2))
	hash := xxh3.New()
	var producers [8]Producer
	for step := range uint64(20_000) {
		index := random.Uint64N(uint64(len(producers)))
		producer := &producers[index]
		producer.ID = index + 1
		producer.CountsRecords = true
		source := record.Record{Value: []byte{byte(random.IntN(4))}}
		timestamp := step/20 + random.Uint64N(3)
		header := Header{Producer: *producer, Identity: BatchIdentity{
			MinTimestamp: timestamp, MaxTimestamp: timestamp, LastRecordHash: HashRecord(&source),
		}}
		if random.IntN(4) == 0 {
			header.Producer.Sequence -= min(producer.Sequence, random.Uint64N(8))
		}
		l.now += 400 * time.Millisecond
		l.wallClock++
		l.term = 1 + step/100
		result := l.commitAppend(header, string(record.Append(nil, source)))
		_, _ = fmt.Fprint(hash, result)
		_, _ = hash.Write(l.applied.Encode(nil))
		if result.Outcome == OutcomeProducerExpired || random.IntN(30) == 0 {
			*producer = Producer{Epoch: producer.Epoch + 1}
		} else if result.Outcome == OutcomeStored {
			producer.Sequence = header.Producer.Sequence + 1
		}
	}
	l.restart()
	require.Equal(t, expectedHash, fmt.Sprintf("%016x", hash.Sum64()))
}

// commitLegacyKeyEntry commits a random entry of those with which v0.3.0 manages keys and retention.
func (l *testLog) commitLegacyKeyEntry(random *rand.Rand) Result {
	windowSeconds := 1 + random.Uint64N(40)
	switch random.IntN(40) {
	case 0:
		return l.commit(EncodeControl(CommandShortenKeys, windowSeconds))
	case 1:
		return l.commit(EncodeControl(CommandExtendKeys, random.Uint64N(40)<<32|windowSeconds))
	case 2:
		return l.commit(EncodeControl(CommandExpireKeys, random.Uint64N(l.state.NextOffset()+1)))
	case 3:
		return l.commit(EncodeTrim(random.Uint64N(l.state.NextOffset() + 1)))
	case 4:
		offset := random.Uint64N(l.state.NextOffset() + 1)
		body := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, offset), offset*uint64(len("value")))
		return l.commit(append(EncodeControl(CommandInsertMarks, 0), body...))
	case 5:
		return l.commit(EncodeCursorUpdate(fmt.Sprint(random.IntN(3)), new(l.state.NextOffset()), Header{SetsRevision: true}))
	case 6:
		l.keyWindow = time.Duration(windowSeconds) * time.Second
	}
	data := append(AppendHeader(nil, &Header{RecordCount: 1, Key: HashLegacyKey(fmt.Sprint(random.IntN(200)))}), "value"...)
	if random.IntN(100) == 0 {
		setFlag(data, flagRecordsKeyWindow)
	}
	return l.commit(data)
}

// Entries of payload version 3 must give the same results, keys and checkpoints as on v0.3.0, which computed expectedHash.
func TestVersion3EntriesKeepTheirResults(t *testing.T) {
	const expectedHash = "e8fd9a71109537ec"
	hash := xxh3.New()
	for seed := range uint64(50) {
		l := createTestLog(t)
		random := rand.New(rand.NewPCG(seed, 2))
		for step := range uint64(1000) {
			l.now += time.Duration(random.IntN(900)) * time.Millisecond
			l.term = 1 + step/100
			_, _ = fmt.Fprint(hash, l.commitLegacyKeyEntry(random), l.state.KeyCount())
			_, _ = hash.Write(l.applied.Encode(nil))
		}
		for _, key := range l.keys {
			_, _ = hash.Write(AppendKey(nil, &key))
		}
	}
	require.Equal(t, expectedHash, fmt.Sprintf("%016x", hash.Sum64()))
}
