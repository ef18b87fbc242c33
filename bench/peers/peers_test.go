package main

import (
	"context"
	"io"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMain(m *testing.M) {
	runNodeIfRequested()
	os.Exit(m.Run())
}

func TestEverySystemRunsAndVerifies(t *testing.T) {
	directory := t.TempDir()
	var output strings.Builder
	err := runCommand(t.Context(), []string{
		"--logs=3", "--rates=100", "--latency-rate=200", "--duration=300ms", "--settle=0", "--rounds=1", "--data-dir=" + directory,
	}, &output, io.Discard)
	require.NoError(t, err)
	require.Regexp(t, `3 logs +weir +nats-fsync +nats +dragonboat`, output.String())
	require.Regexp(t, `verified records( +[1-9][0-9]*){4}\n`, output.String())
	remainingFiles, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Empty(t, remainingFiles)
}

func TestInvalidSettingsAreRejected(t *testing.T) {
	for _, argument := range []string{"--systems=kafka", "--rates=0", "--logs=0", "--record-bytes=1", "--rounds=0", "--zipf=-1", "extra"} {
		_, err := parseSettings([]string{argument})
		require.Error(t, err, argument)
	}
}

// memoryCluster stores and acknowledges at once. It supports one submitting goroutine.
type memoryCluster struct {
	load *load
	logs [2][][]byte
}

func (c *memoryCluster) submitAppend(id appendID, logIndex int, value []byte, _ time.Time) {
	c.logs[logIndex] = append(c.logs[logIndex], slices.Clone(value))
	c.load.recordAcknowledgement(id, uint64(len(c.logs[logIndex])-1))
}

func (c *memoryCluster) readPage(_ context.Context, logIndex int, offset uint64) ([][]byte, error) {
	return c.logs[logIndex][offset:], nil
}

func (c *memoryCluster) listProcessIDs() []int { return nil }
func (c *memoryCluster) stop()                 {}

func TestVerificationDetectsWrongRecords(t *testing.T) {
	for expectedError, modifyLogs := range map[string]func(*memoryCluster){
		"":                       func(*memoryCluster) {},
		"ends before":            func(c *memoryCluster) { c.logs[0] = c.logs[0][:1] },
		"corrupt":                func(c *memoryCluster) { c.logs[0][0][20]++ },
		"duplicated":             func(c *memoryCluster) { c.logs[0] = append(c.logs[0], c.logs[0][0]) },
		"belongs to log":         func(c *memoryCluster) { c.logs[0][0] = c.logs[1][0] },
		"acknowledged at offset": func(c *memoryCluster) { slices.Reverse(c.logs[0]) },
	} {
		l := &load{workload: newWorkload(2, 0), logCount: 2, recordBytes: 64, steps: make([]atomic.Pointer[step], 2)}
		memory := &memoryCluster{load: l}
		l.cluster = memory
		_, err := l.runStep(t.Context(), 1, 10_000, 20*time.Millisecond)
		require.NoError(t, err)
		modifyLogs(memory)
		ctx, cancel := context.WithTimeout(t.Context(), retryDelay)
		recordCount, err := l.verifyLogs(ctx)
		cancel()
		if expectedError == "" {
			require.NoError(t, err)
			require.EqualValues(t, 200, recordCount)
		} else {
			require.ErrorContains(t, err, expectedError)
		}
	}
}

func TestLateAcknowledgementsAreNotGoodput(t *testing.T) {
	s := &step{rate: 4, outcomes: make([]outcome, 4)}
	for number, latency := range []time.Duration{time.Millisecond, time.Second, appendTimeout + 1} {
		s.outcomes[number].endOffset.Store(1)
		s.outcomes[number].latency.Store(int64(latency))
	}
	result := s.summarize(time.Second)
	require.Equal(t, 2, result.missedCount)
	require.Equal(t, 1.0, result.goodput)
	require.Equal(t, time.Second, result.max)
}
