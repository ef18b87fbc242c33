package fencing

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/core/replica"
	"github.com/saltmarsh/weir/test/virtual"
)

const keptValueCount, smallValueBytes = 100, 1000

func (f fixture) appendRepeatedly(log string, appendCount, valueBytes int) {
	leader := f.FindLeader(log)
	request := &weirv1.AppendRequest{Log: log, Records: []*weirv1.Record{{Value: []byte(strings.Repeat("x", valueBytes))}}}
	for range appendCount {
		_, err := leader.Logs.Append(f.t.Context(), request)
		require.NoError(f.t, err)
	}
}

// lowerSizeLimit sets the limit of log to keptValueCount small values.
func (f fixture) lowerSizeLimit(log string) {
	request := &weirv1.UpdateLogRequest{Name: log, RetentionBytes: new(uint64(keptValueCount * smallValueBytes)), Confirm: true}
	_, err := f.Admin().UpdateLog(f.newContext(time.Minute), request)
	require.NoError(f.t, err)
}

func (f fixture) requireKeptValueCount(log string) {
	time.Sleep(checkpointTime)
	page, err := f.FindLeader(log).Logs.Read(f.t.Context(), &weirv1.ReadRequest{Log: log})
	require.NoError(f.t, err)
	require.GreaterOrEqual(f.t, int(page.EndOffset-page.FirstOffset), keptValueCount)
	require.LessOrEqual(f.t, int(page.EndOffset-page.FirstOffset), keptValueCount*9/8)
}

func TestLoweredSizeLimitIsNotExceededMuch(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{}, func(_ *testing.T, f fixture) {
		f.appendRepeatedly(testLog, 100, 100*smallValueBytes)
		f.appendRepeatedly(testLog, 3*keptValueCount, smallValueBytes)
		f.lowerSizeLimit(testLog)
		time.Sleep(replica.DefaultKeyWindow) // The first record has a key.
		for range 4 {
			f.requireKeptValueCount(testLog)
			f.appendRepeatedly(testLog, keptValueCount/3, smallValueBytes)
			leader := f.FindLeader(testLog)
			leader.Stop()
			leader.Start()
			time.Sleep(healTime)
		}
		f.VerifyReplicas()
	})
}

// The recovery estimates the size of the records from that of their frames, which is larger.
func TestSizeLimitOfAnInheritedStoreRemovesNoRecordEarly(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{}, func(t *testing.T, f fixture) {
		holder := f.createUnreplicatedLog()
		f.appendRepeatedly(unreplicatedLog, 5*keptValueCount, smallValueBytes)
		time.Sleep(checkpointTime)
		f.restartWithoutFiles(holder, "/wal/")
		require.NoError(t, f.tryRecovery(holder, unreplicatedLog))
		f.lowerSizeLimit(unreplicatedLog)
		time.Sleep(2 * replica.DefaultKeyWindow)
		f.requireKeptValueCount(unreplicatedLog)
	})
}

func TestLoweredAgeTrimsExactly(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{}, func(t *testing.T, f fixture) {
		// The records to keep follow the others by far less than a sixteenth of the log's age and size.
		f.appendRepeatedly(testLog, 3*keptValueCount, 10*smallValueBytes)
		time.Sleep(30 * time.Minute)
		f.appendRepeatedly(testLog, 3, 1)
		time.Sleep(40 * time.Second)
		f.appendRepeatedly(testLog, keptValueCount, 1)
		request := &weirv1.UpdateLogRequest{Name: testLog, RetentionMs: new(uint64(30_000))}
		_, err := f.Admin().UpdateLog(f.newContext(time.Minute), request)
		require.ErrorContains(t, err, "removes about 304 of its 404 records")
		request.Confirm = true
		_, err = f.Admin().UpdateLog(f.newContext(time.Minute), request)
		require.NoError(t, err)
		time.Sleep(2 * time.Second)
		page, err := f.FindLeader(testLog).Logs.Read(t.Context(), &weirv1.ReadRequest{Log: testLog})
		require.NoError(t, err)
		require.EqualValues(t, keptValueCount, page.EndOffset-page.FirstOffset)
	})
}
