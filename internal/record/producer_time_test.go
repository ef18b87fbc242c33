package record

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"
)

func TestEventTimeFallsBackToTheLogsTimestamp(t *testing.T) {
	const timestamp = int64(50 * time.Millisecond)
	early, late := Record{HasProducerTime: true, ProducerTime: -1}, Record{HasProducerTime: true, ProducerTime: 70}
	require.EqualValues(t, -1, (&Stored{Record: early, Timestamp: timestamp}).EventTime())
	require.EqualValues(t, 50, (&Stored{Timestamp: timestamp}).EventTime())
	for expected, records := range map[int64][]Record{
		math.MinInt64: nil, -1: {early}, 50: {early, {}}, 70: {late, {}, early},
	} {
		batch := Batch{Timestamp: timestamp, Body: AppendBatch(nil, records)}
		require.Equal(t, expected, batch.Summarize(func(uint32) {}))
	}
}

func TestContentHashIgnoresOnlyProducerTimes(t *testing.T) {
	for _, repetitionCount := range []int{1, 100} {
		records := slices.Repeat(sampleRecords, repetitionCount)
		batch := AppendBatch(nil, records)
		for index := range records {
			records[index].HasProducerTime = false
		}
		plainBatch := AppendBatch(nil, records)
		require.Equal(t, xxh3.Hash(plainBatch), HashContents(batch))
		require.Equal(t, xxh3.Hash(plainBatch), HashContents(plainBatch))
		require.Zero(t, testing.AllocsPerRun(10, func() { HashContents(batch) }))
	}
}

func TestKeyMatchKeepsItsProducerTime(t *testing.T) {
	records := []Record{{HasProducerTime: true, ProducerTime: 100}, {Key: []byte("k"), HasProducerTime: true, ProducerTime: 93}}
	found, err := KeyQuery{Key: []byte("k"), Until: 2, MaxRecords: 1}.AppendMatches(nil, &Batch{RecordCount: 2, Body: AppendBatch(nil, records)})
	require.NoError(t, err)
	require.Equal(t, []Stored{{Record: records[1], Offset: 1}}, found)
}
