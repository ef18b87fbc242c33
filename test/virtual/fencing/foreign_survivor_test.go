package fencing

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/record"
	"github.com/saltmarsh/weir/internal/storage/store"
	"github.com/saltmarsh/weir/internal/storage/vfs"
	"github.com/saltmarsh/weir/test/knownbug"
	"github.com/saltmarsh/weir/test/virtual"
)

// writeForeignFirstBlock overwrites the first block of testLog on node with that of another stream.
func (f fixture) writeForeignFirstBlock(node *virtual.Node, appendTime time.Time) {
	f.writeForeignFrames(node, 0, encodeForeignFrames(appendTime, vfs.BlockBytes)[:vfs.BlockBytes])
}

// encodeForeignFrames returns at least minBytes from the start of another stream, with one record in each frame.
func encodeForeignFrames(appendTime time.Time, minBytes int) (frames []byte) {
	batch := store.Batch{
		Timestamp: appendTime.UnixNano(), RecordCount: 1, Records: record.Append(nil, record.Record{Value: []byte("foreign")}),
	}
	for end := (store.Position{}); len(frames) < minBytes; {
		frames, end = store.AppendFrame(frames, end, batch)
	}
	return frames
}

// writeForeignFrames overwrites the first segment of testLog on node with frames at fileOffset.
func (f fixture) writeForeignFrames(node *virtual.Node, fileOffset int64, frames []byte) {
	path, _ := f.findSegmentValue(node, "shared")
	file, err := node.Disk.Files().Open(path, vfs.ReadWrite)
	require.NoError(f.t, err)
	_, err = file.WriteAt(frames, fileOffset)
	require.NoError(f.t, errors.Join(err, file.Sync(), file.Close()))
}

// loseWALsWithAForeignBlock leaves two replicas without a WAL, one of them with about 80 foreign records of foreignAge.
// It returns the third replica, which has only the first of values.
func (f fixture) loseWALsWithAForeignBlock(
	foreignIndex, valueCount int, foreignAge time.Duration,
) (outdated *virtual.Node, values []string) {
	replicas := f.FindReplicas(testLog)
	time.Sleep(checkpointTime)
	replicas[2].Stop()
	values = []string{"shared"}
	for index := range valueCount {
		values = append(values, fmt.Sprint(index, strings.Repeat("x", 300)))
		f.appendWithoutKey(values[index+1])
	}
	time.Sleep(checkpointTime)
	f.writeForeignFirstBlock(replicas[foreignIndex], time.Now().Add(-foreignAge))
	f.loseWALs(replicas[:2]...)
	replicas[2].Start()
	time.Sleep(healTime)
	return replicas[2], values
}

func TestRecoveryRestoresEveryRecordBesideAForeignFirstBlock(t *testing.T) {
	for name, test := range map[string]struct {
		valueCount int
		foreignAge time.Duration
	}{
		"more foreign records": {20, time.Hour},
		"older foreign block":  {100, time.Hour},
		"newer foreign block":  {100, 0},
	} {
		for foreignIndex := range 2 {
			t.Run(fmt.Sprintf("%s,foreignIndex=%d", name, foreignIndex), func(t *testing.T) {
				runInBothFormats(t, func(t *testing.T, f fixture, _ bool) {
					outdated, values := f.loseWALsWithAForeignBlock(foreignIndex, test.valueCount, test.foreignAge)
					require.NoError(t, f.tryRecovery(outdated, testLog))
					time.Sleep(healTime)
					f.requireValues(testLog, values...)
				})
			})
		}
	}
}

func TestRecoveryAvoidsANewerForeignBlockWithMoreRecordsThanTheLog(t *testing.T) {
	runInBothFormats(t, func(t *testing.T, f fixture, _ bool) {
		outdated, values := f.loseWALsWithAForeignBlock(0, 20, 0)
		require.NoError(t, f.tryRecovery(outdated, testLog))
		time.Sleep(healTime)
		f.requireValues(testLog, values...)
	})
}

// appendLargeValues appends count values of about 300 bytes, waits for a checkpoint and returns the values.
func (f fixture) appendLargeValues(prefix string, count int) (values []string) {
	for index := range count {
		values = append(values, fmt.Sprint(prefix, index, strings.Repeat("x", 300)))
		f.appendWithoutKey(values[index])
	}
	time.Sleep(checkpointTime)
	return values
}

func TestRecoveryAvoidsAnOlderForeignStartOfTwoBlocks(t *testing.T) {
	t.Parallel()
	runInBothFormats(t, func(t *testing.T, f fixture, _ bool) {
		replicas := f.FindReplicas(testLog)
		time.Sleep(checkpointTime)
		replicas[2].Stop()
		values := append([]string{"shared"}, f.appendLargeValues("late", 40)...)
		const sizeBytes = 2 * vfs.BlockBytes
		f.writeForeignFrames(replicas[0], 0, encodeForeignFrames(time.Now().Add(-time.Hour), sizeBytes)[:sizeBytes])
		f.loseWALs(replicas[:2]...)
		replicas[2].Start()
		time.Sleep(healTime)
		require.NoError(t, f.tryRecovery(replicas[2], testLog))
		time.Sleep(healTime)
		f.requireValues(testLog, values...)
	})
}

func TestRecoveryKeepsTheFirstBlockBeforeANewerForeignBlock(t *testing.T) {
	t.Parallel()
	for _, isForeign := range []bool{false, true} {
		t.Run(fmt.Sprintf("isForeign=%t", isForeign), func(t *testing.T) {
			runInBothFormats(t, func(t *testing.T, f fixture, isUnconverted bool) {
				replicas := f.FindReplicas(testLog)
				values := append([]string{"shared"}, f.appendLargeValues("early", 5)...)
				replicas[2].Stop()
				values = append(values, f.appendLargeValues("late", 10)...)
				_, fileOffset := f.findSegmentValue(replicas[0], values[10])
				require.Less(t, int(fileOffset)+len(values[10]), vfs.BlockBytes)
				block := make([]byte, vfs.BlockBytes)
				if isForeign {
					copy(block, encodeForeignFrames(time.Now(), 150))
				}
				for _, node := range replicas[:2] {
					f.writeForeignFrames(node, vfs.BlockBytes, block)
				}
				f.loseWALs(replicas[:2]...)
				replicas[2].Start()
				time.Sleep(healTime)
				require.NoError(t, f.tryRecovery(replicas[2], testLog))
				time.Sleep(healTime)
				actual, err := f.readValues(replicas[2], testLog)
				require.NoError(t, err)
				require.Equal(t, values[:len(actual)], actual)
				requireFirstBlock := func(t require.TestingT) { require.Greater(t, len(actual), 10) }
				if !isUnconverted {
					requireFirstBlock(t)
					return
				}
				require.GreaterOrEqual(t, len(actual), 6)
				require.Subset(t, slices.Concat(f.readArchives(testLog, true)...), values[len(actual):11])
				knownbug.ExpectFailure(t, "unlinked-prefix", requireFirstBlock)
			})
		})
	}
}
