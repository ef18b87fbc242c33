package main

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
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
	resultsPath := filepath.Join(t.TempDir(), "results.jsonl")
	var output, savedOutput strings.Builder
	err := runCommand(t.Context(), []string{
		"--systems=weir,weir:secure=true:label=tls,nats-fsync:label=fsync:linger=20ms,nats:label=nats:linger=20ms,dragonboat:label=dragonboat:linger=20ms",
		"--phases=serial,latency", "--logs=3", "--rates=500", "--latency-rate=200", "--step=200ms", "--duration=200ms", "--settle=0", "--rounds=1",
		"--data-dir=" + directory, "--results=" + resultsPath,
	}, &output, io.Discard)
	require.NoError(t, err)
	require.Contains(t, output.String(), "| 3 logs | weir | tls | fsync | nats | dragonboat |")
	require.Contains(t, output.String(), "| Latency: appends/s | 200 | 200 | 200 | 200 | 200 |")
	remainingFiles, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Empty(t, remainingFiles)
	require.NoError(t, runCommand(t.Context(), []string{"--rounds=0", "--results=" + resultsPath}, &savedOutput, io.Discard))
	require.Equal(t, output.String(), savedOutput.String())
}

func TestInvalidSettingsAreRejected(t *testing.T) {
	for _, argument := range []string{
		"--systems=unknown", "--rates=0", "--logs=0", "--record-bytes=1", "--rounds=-1", "--zipf=-1", "extra",
		"--phases=all", "--systems=weir:speed=1", "--systems=nats:accounts=0", "--systems=weir:start=0",
	} {
		_, err := parseSettings([]string{argument})
		require.Error(t, err, argument)
	}
}

// memoryCluster stores and acknowledges at once. It supports one submitting goroutine.
type memoryCluster struct {
	load *load
	logs [2][][]byte
	// Retention has removed the records below firstOffset. Those below firstReadOffset are missing unannounced.
	firstOffset, firstReadOffset uint64
}

func (c *memoryCluster) submitAppend(id appendID, logIndex int, value []byte, _ time.Time) {
	c.logs[logIndex] = append(c.logs[logIndex], slices.Clone(value))
	c.load.recordAcknowledgement(id, uint64(len(c.logs[logIndex])-1))
}

func (c *memoryCluster) readPage(_ context.Context, logIndex int, offset uint64) (page, error) {
	result := page{firstOffset: c.firstOffset}
	for offset = max(offset, c.firstOffset, c.firstReadOffset); offset < uint64(len(c.logs[logIndex])); offset++ {
		result.records = append(result.records, storedRecord{offset, c.logs[logIndex][offset]})
	}
	return result, nil
}

func (c *memoryCluster) listProcessIDs() []int { return nil }
func (c *memoryCluster) stop()                 {}

func TestVerificationDetectsWrongRecords(t *testing.T) {
	for expectedError, modifyLogs := range map[string]func(*memoryCluster){
		"":                       func(c *memoryCluster) { c.firstOffset = 10 },
		"is lost":                func(c *memoryCluster) { c.firstReadOffset = 1 },
		"twice":                  func(c *memoryCluster) { c.load.recordAcknowledgement(newAppendID(0, 2), 0) },
		"ends before":            func(c *memoryCluster) { c.logs[0] = c.logs[0][:1] },
		"corrupt":                func(c *memoryCluster) { c.logs[0][0][20]++ },
		"duplicated":             func(c *memoryCluster) { c.logs[0] = append(c.logs[0], c.logs[0][0]) },
		"belongs to log":         func(c *memoryCluster) { c.logs[0][0] = c.logs[1][0] },
		"acknowledged at offset": func(c *memoryCluster) { slices.Reverse(c.logs[0]) },
	} {
		l := &load{workload: newWorkload(2, 0), logCount: 2, recordBytes: 64}
		memory := &memoryCluster{load: l}
		l.cluster = memory
		_, err := l.runStep(t.Context(), 10_000, 20*time.Millisecond, nil)
		require.NoError(t, err)
		modifyLogs(memory)
		ctx, cancel := context.WithTimeout(t.Context(), retryDelay)
		result, err := l.verifyLogs(ctx)
		cancel()
		if expectedError == "" {
			require.NoError(t, err)
			require.EqualValues(t, 180, result.ReadCount)
			require.EqualValues(t, 20, result.RemovedCount)
		} else {
			require.ErrorContains(t, err, expectedError)
		}
	}
}

func TestLateAcknowledgementsAreNotGoodput(t *testing.T) {
	s := &step{rate: 4, outcomes: make([]outcome, 4)}
	for number, latency := range []time.Duration{
		300 * time.Millisecond, time.Second, appendTimeout + time.Microsecond,
	} {
		s.outcomes[number].endOffset.Store(1)
		s.outcomes[number].latencyMicroseconds.Store(uint32(latency.Microseconds()))
	}
	result := s.summarize()
	require.Equal(t, 2, result.MissedCount)
	require.Equal(t, 1.25, result.Goodput)
	require.Equal(t, time.Second, result.Max)
}

func TestSearchFindsTheLastPassingRate(t *testing.T) {
	for limit, expectedRate := range map[int]int{260_000: 250_000, 130_000: 125_000, 1: 0} {
		index, err := searchRates(findRateIndex(160_000), holdSearchStride, 2, func(rate int) (bool, error) {
			return rate <= limit && rate != 200_000, nil
		})
		require.NoError(t, err)
		if expectedRate == 0 {
			require.Negative(t, index)
		} else {
			require.Equal(t, expectedRate, index.getRate())
		}
	}
}

func TestBisectionEndsAtTheHighestPassingRate(t *testing.T) {
	for _, test := range []struct {
		limit         int
		hasTimeLeft   bool
		expectedRates []int
	}{
		{290_000, true, []int{250_000, 315_000, 280_000, 300_000}},
		{150_000, true, []int{250_000, 200_000, 140_000, 170_000, 150_000, 160_000}},
		{150_000, false, []int{250_000, 200_000, 140_000}},
	} {
		var rates []int
		require.NoError(t, bisectRates(findRateIndex(250_000), func() bool { return test.hasTimeLeft }, func(rate int) (bool, error) {
			rates = append(rates, rate)
			return rate <= test.limit, nil
		}))
		require.Equal(t, test.expectedRates, rates)
	}
	for _, isPassed := range []bool{false, true} {
		require.NoError(t, bisectRates(findRateIndex(250_000), func() bool { return true }, func(int) (bool, error) { return isPassed, nil }))
	}
}

func TestHeldRateIsComparedWithTheSustainedCeiling(t *testing.T) {
	var output strings.Builder
	err := runCommand(t.Context(), []string{
		"--systems=weir:start=400:hold=300ms:hold-budget=0", "--phases=highest,sustained", "--logs=3", "--step=100ms", "--sustained-duration=10ms",
		"--settle=0", "--rounds=1", "--data-dir=" + t.TempDir(),
	}, &output, io.Discard)
	require.NoError(t, err)
	require.Regexp(t, `(?s)Sustained disk ceiling [0-9]+ appends/s.*Highest: % of sustained disk ceiling \| [0-9]+ `,
		output.String())
}

func TestGrowingBacklogIsNotFlat(t *testing.T) {
	result := &stepResult{
		Rate: 100_000, Usage: resourceUsage{EarlyBacklogBytes: 200 << 20, LateBacklogBytes: 220 << 20},
	}
	require.True(t, result.hasFlatBacklog(1024))
	result.Usage.LateBacklogBytes = 300 << 20
	require.False(t, result.hasFlatBacklog(1024))
}

func TestUnacknowledgedAppendWaitsForTheNextAcknowledgement(t *testing.T) {
	s := &step{index: 1, rate: 1, outcomes: make([]outcome, 6)}
	for _, number := range []int{0, 4, 5} {
		s.outcomes[number].endOffset.Store(1)
		s.outcomes[number].latencyMicroseconds.Store(1000)
	}
	require.Equal(t, 3001*time.Millisecond, (&load{workload: newWorkload(1, 0)}).computeLongestWait(s))
}

func TestObjectiveMonitorEndsAStepWithSlowAppends(t *testing.T) {
	for slowCount, expectedEnd := range map[int]bool{10: false, 11: true} {
		s := &step{rate: 1_000_000, startTime: time.Now().Add(-time.Second), outcomes: make([]outcome, 1000)}
		for number := range s.outcomes {
			s.outcomes[number].endOffset.Store(1)
			if number < slowCount {
				s.outcomes[number].latencyMicroseconds.Store(50_001)
			}
		}
		require.Equal(t, expectedEnd, newObjectiveMonitor()(s))
	}
}

func TestPerfOutputIsSummed(t *testing.T) {
	require.Equal(t, 5.5,
		sumLeadingNumbers("  4.00%  [.] runtime.memmove\n  3.00%  [k] schedule\n  1.50%  [k] rep_movs_alternative\n",
			copyFunctionPattern))
}

func TestDefaultOptionsAreValid(t *testing.T) {
	for _, name := range systemNames {
		for _, logCount := range []int{1, manyLogCount, maxLogCount} {
			_, err := parseSystem(name, logCount)
			require.NoError(t, err, "name=%s logCount=%d", name, logCount)
		}
	}
}

func TestFaultsAreMeasuredWithRetention(t *testing.T) {
	var output strings.Builder
	err := runCommand(t.Context(), []string{
		"--systems=weir:start=400", "--phases=faults", "--logs=6", "--retention-bytes=600000", "--settle=0", "--rounds=1", "--data-dir=" + t.TempDir(),
	}, &output, io.Discard)
	require.NoError(t, err)
	require.Regexp(t, `(?s)Kill: longest wait ms \| [0-9]+ .*Freeze: longest wait ms \| [0-9]+ `, output.String())
}
