package snapshot

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// measureTransfer feeds a meter ten seconds of a transfer that begins 1,000 bytes behind.
func measureTransfer(transferRate, writeRate uint64) *progressMeter {
	var meter progressMeter
	for second := range uint64(11) {
		now := time.Duration(second) * time.Second
		meter.recordChunk(now, int(transferRate), second*transferRate, sourceSample{
			leaderID, now, 1000 + second*writeRate,
		})
	}
	return &meter
}

func TestProgressEstimatesTimeLeft(t *testing.T) {
	require.Equal(t, Progress{
		Log: testLog, Source: leaderID, ReceivedBytes: 990, RemainingBytes: 500, PositionByte: 900,
		TransferRate: 90, WriteRate: 40, TimeLeft: 10 * time.Second, HasTimeLeft: true,
	}, measureTransfer(90, 40).computeProgress(testLog, 10*time.Second))
}

func TestProgressReportsDivergence(t *testing.T) {
	progress := measureTransfer(30, 40).computeProgress(testLog, 10*time.Second)
	require.True(t, progress.Diverging)
	require.Zero(t, progress.TimeLeft)
}

func TestChangeOfSourceIsNotCountedAsWrites(t *testing.T) {
	meter := measureTransfer(90, 40)
	meter.recordChunk(12*time.Second, 90, 990, sourceSample{followerID, time.Hour, 1_000_000})
	require.EqualValues(t, 40, meter.writes.rate)
}

// The source fills the buffers with five seconds of chunks at once, and then waits until they are drained.
func TestBufferedChunksDoNotHideDivergence(t *testing.T) {
	var meter progressMeter
	for second := range uint64(9) {
		sourceSecond := second / 5 * 5
		source := sourceSample{leaderID, time.Duration(sourceSecond) * time.Second, 1000 + 40*sourceSecond}
		meter.recordChunk(time.Duration(second)*time.Second, 30, 30*second, source)
	}
	require.EqualValues(t, 40, meter.writes.rate)
	require.True(t, meter.isDiverging())
}

func TestProgressHasNoEstimateBeforeTheWriteRateIsMeasured(t *testing.T) {
	var meter progressMeter
	for second := range uint64(5) {
		meter.recordChunk(time.Duration(second)*time.Second, 30, 30*second, sourceSample{leaderID, 0, 1000})
	}
	progress := meter.computeProgress(testLog, 4*time.Second)
	require.EqualValues(t, 30, progress.TransferRate)
	require.False(t, progress.HasTimeLeft)
}

func TestStoppedTransferHasNoRateAndNoEstimate(t *testing.T) {
	progress := measureTransfer(90, 40).computeProgress(testLog, 15*time.Second)
	require.Zero(t, progress.TransferRate)
	require.False(t, progress.HasTimeLeft)
}

func TestWaitingRecoveriesAreEstimatedFromRunningOnes(t *testing.T) {
	list := []Progress{
		{IsTransferring: true, ReceivedBytes: 1, RemainingBytes: 100},
		{IsTransferring: true, ReceivedBytes: 1, RemainingBytes: 300},
		{},
		{ReceivedBytes: 1, RemainingBytes: 900},
	}
	estimateRemainingBytes(list)
	for i, expected := range []uint64{100, 300, 200, 900} {
		require.Equal(t, expected, list[i].EstimatedBytes)
	}
}
