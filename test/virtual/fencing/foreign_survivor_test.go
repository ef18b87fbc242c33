package fencing

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/record"
	"github.com/saltmarsh/weir/internal/storage/store"
	"github.com/saltmarsh/weir/internal/storage/vfs"
	"github.com/saltmarsh/weir/test/knownbug"
	"github.com/saltmarsh/weir/test/virtual"
)

// writeForeignFirstBlock overwrites the first block of testLog on node with that of another stream.
func (f fixture) writeForeignFirstBlock(node *virtual.Node, appendTime time.Time) {
	batch := store.Batch{
		Timestamp: appendTime.UnixNano(), RecordCount: 1, Records: record.Append(nil, record.Record{Value: []byte("foreign")}),
	}
	var frames []byte
	for end := (store.Position{}); len(frames) < vfs.BlockBytes; {
		frames, end = store.AppendFrame(frames, end, batch)
	}
	path, _ := f.findSegmentValue(node, "shared")
	file, err := node.Disk.Files().Open(path, vfs.ReadWrite)
	require.NoError(f.t, err)
	_, err = file.WriteAt(frames[:vfs.BlockBytes], 0)
	require.NoError(f.t, errors.Join(err, file.Sync(), file.Close()))
}

// loseWALsWithAForeignBlock leaves two replicas without a WAL, one of them with about 80 foreign records of foreignAge.
// It returns the third replica, which has only the first of values, and the intact one.
func (f fixture) loseWALsWithAForeignBlock(
	foreignIndex, valueCount int, foreignAge time.Duration,
) (outdated, intact *virtual.Node, values []string) {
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
	return replicas[2], replicas[1-foreignIndex], values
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
				runFixture(t, virtual.Options{NodeCount: 5}, func(t *testing.T, f fixture) {
					outdated, _, values := f.loseWALsWithAForeignBlock(foreignIndex, test.valueCount, test.foreignAge)
					require.NoError(t, f.tryRecovery(outdated, testLog))
					time.Sleep(healTime)
					f.requireValues(testLog, values...)
				})
			})
		}
	}
}

func TestRecoveryAvoidsANewerForeignBlockWithMoreRecordsThanTheLog(t *testing.T) {
	runFixture(t, virtual.Options{NodeCount: 5}, func(t *testing.T, f fixture) {
		outdated, intact, values := f.loseWALsWithAForeignBlock(0, 20, 0)
		err := f.tryRecovery(outdated, testLog)
		knownbug.ExpectFailure(t, "checkpoints-1", func(t require.TestingT) { require.NoError(t, err) })
		require.ErrorContains(t, err, "another first frame")
		request := &weirv1.RecoverLogRequest{Log: testLog, FromNode: intact.Name, Confirm: true}
		_, err = outdated.Admin.RecoverLog(f.newContext(time.Minute), request)
		require.NoError(t, err)
		time.Sleep(healTime)
		f.requireValues(testLog, values...)
	})
}
