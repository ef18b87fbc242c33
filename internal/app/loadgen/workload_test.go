package loadgen

import (
	"bytes"
	"compress/flate"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestScheduleCountMatchesDueTimes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		limit := time.Duration(rapid.Int64Range(1, int64(1000*time.Hour)).Draw(t, "limit"))
		step := Step{Rate: rapid.IntRange(1, maxRate).Draw(t, "rate"), Duration: limit}
		count := step.countOperations()
		require.Less(t, step.getDueTime(count-1), limit)
		require.GreaterOrEqual(t, step.getDueTime(count), limit)
	})
}

func TestZipfShares(t *testing.T) {
	const sampleCount = 400_000
	for _, exponent := range []float64{0, 0.8, 1, 1.5} {
		load := newWorkload(&Config{Logs: 10, Zipf: exponent})
		load.runID = 1
		var counts [10]float64
		for number := range uint64(sampleCount) {
			counts[load.selectLog(number)]++
		}
		for index, count := range counts {
			require.InEpsilon(t, math.Pow(float64(index+1), -exponent), count/counts[0], 0.05, "exponent=%v index=%d",
				exponent, index)
		}
	}
}

func TestValuesAreIncompressible(t *testing.T) {
	load := newWorkload(&Config{Logs: 1})
	value := make([]byte, 1021)
	var compressed bytes.Buffer
	writer, err := flate.NewWriter(&compressed, flate.BestCompression)
	require.NoError(t, err)
	for number := range uint64(200) {
		load.fillValue(value, number)
		_, err := writer.Write(value)
		require.NoError(t, err)
	}
	require.NoError(t, writer.Close())
	require.Greater(t, compressed.Len(), 200*(len(value)-identityBytes))
}

func TestEveryPublisherClientWritesToEveryLog(t *testing.T) {
	const logCount, clientCount = 5, 7
	w := newWorkload(&Config{Logs: logCount, Zipf: 0.8, Connections: clientCount, SharesLogs: true})
	pairs := map[[2]int]bool{}
	for number := range uint64(10_000) {
		pairs[[2]int{w.selectLog(number), w.selectConnection(number)}] = true
	}
	require.Len(t, pairs, logCount*clientCount)
}

func TestEachPublisherHasAnEqualLoadOnASampleOfTheLogs(t *testing.T) {
	const publisherCount, sampleSize, appendCount = 300, 20, 300_000
	w := newWorkload(&Config{
		Logs: 1000, Zipf: 0.8, RecordBytes: 16, Connections: publisherCount, SharesLogs: true, LogsPerAppender: sampleSize,
	})
	var appendCounts [publisherCount]int
	var logs [publisherCount]map[int]bool
	for number := range uint64(appendCount) {
		publisher := w.selectConnection(number)
		appendCounts[publisher]++
		if logs[publisher] == nil {
			logs[publisher] = map[int]bool{}
		}
		logs[publisher][w.selectLog(number)] = true
	}
	for publisher := range publisherCount {
		require.InEpsilon(t, appendCount/publisherCount, appendCounts[publisher], 0.25)
		require.InEpsilon(t, sampleSize, len(logs[publisher]), 0.6)
	}
}
