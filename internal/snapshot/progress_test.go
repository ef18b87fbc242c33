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
		meter.recordChunk(time.Unix(int64(second), 0), leaderID, int(transferRate), second*transferRate, 1000+second*writeRate)
	}
	return &meter
}

func TestProgressEstimatesTimeLeft(t *testing.T) {
	require.Equal(t, Progress{
		Log: testLog, Source: leaderID, ReceivedBytes: 990, RemainingBytes: 500, PositionByte: 900,
		TransferRate: 90, WriteRate: 40, TimeLeft: 10 * time.Second,
	}, measureTransfer(90, 40).computeProgress(testLog))
}

func TestProgressReportsDivergence(t *testing.T) {
	progress := measureTransfer(30, 40).computeProgress(testLog)
	require.True(t, progress.Diverging)
	require.Zero(t, progress.TimeLeft)
}

func TestChangeOfSourceIsNotCountedAsWrites(t *testing.T) {
	meter := measureTransfer(90, 40)
	meter.recordChunk(time.Unix(12, 0), followerID, 90, 990, 1_000_000)
	require.EqualValues(t, 40, meter.writeRate)
}
