package fencing

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/record"
	"github.com/saltmarsh/weir/internal/storage/store"
	"github.com/saltmarsh/weir/test/virtual"
)

// tearRecordWithAFrame leaves the first two of the returned replicas without a WAL, and with a torn record at offset 3
// whose value holds a frame for offset 9. The record at offset 2 is destroyed too. The third replica ends at offset 1.
func (f fixture) tearRecordWithAFrame() []*virtual.Node {
	replicas := f.FindReplicas(testLog)
	time.Sleep(checkpointTime)
	replicas[2].Stop()
	value, _ := store.AppendFrame([]byte(strings.Repeat("x", 10_000)), store.Position{Offset: 9}, store.Batch{
		Timestamp: time.Now().Add(time.Hour).UnixNano(), RecordCount: 1,
		Records: record.Append(nil, record.Record{Value: []byte("foreign")}),
	})
	f.appendWithoutKey("linked")
	f.appendWithoutKey(createLargeValues()[0])
	f.appendWithoutKey(string(value))
	time.Sleep(checkpointTime)
	f.loseWALs(replicas[:2]...)
	for _, node := range replicas[:2] {
		f.destroyBlocks(node, firstBoundaryBlock)
	}
	replicas[2].Start()
	time.Sleep(healTime)
	return replicas
}

func TestPreviewDoesNotCountAFrameInsideATornRecord(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{NodeCount: 5}, func(t *testing.T, f fixture) {
		replicas := f.tearRecordWithAFrame()
		preview, err := replicas[2].Admin.RecoverLog(t.Context(), &weirv1.RecoverLogRequest{Log: testLog})
		require.NoError(t, err)
		require.EqualValues(t, 2, preview.NextOffset)
		require.Nil(t, preview.UnverifiedNextOffset)
	})
}

func TestArchiveDoesNotExportAFrameInsideATornRecord(t *testing.T) {
	t.Parallel()
	for survivorIndex, expectedArchives := range map[int][][]string{0: nil, 2: {{"linked"}, {"linked"}}} {
		t.Run(fmt.Sprintf("survivorIndex=%d", survivorIndex), func(t *testing.T) {
			runFixture(t, virtual.Options{NodeCount: 5}, func(t *testing.T, f fixture) {
				replicas := f.tearRecordWithAFrame()
				request := &weirv1.RecoverLogRequest{Log: testLog, FromNode: replicas[survivorIndex].Name, Confirm: true}
				_, err := replicas[2].Admin.RecoverLog(f.newContext(time.Minute), request)
				require.NoError(t, err)
				time.Sleep(healTime)
				require.Equal(t, expectedArchives, f.readArchives(testLog, true))
			})
		})
	}
}
