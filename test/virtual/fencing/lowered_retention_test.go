package fencing

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/core/replica"
	"github.com/saltmarsh/weir/test/knownbug"
	"github.com/saltmarsh/weir/test/virtual"
)

func TestLoweredRetentionFreesAFullDisk(t *testing.T) {
	runFixture(t, virtual.Options{Configure: enableFaults}, func(t *testing.T, f fixture) {
		const valueBytes = 1_000_000
		node := f.Nodes[0]
		hasRecordFile := func() bool {
			for _, path := range node.Disk.ListFiles(virtual.DataDirectory) {
				if info, _ := node.Disk.Files().Stat(path); filepath.Ext(path) == ".seg" && info.Size > valueBytes {
					return true
				}
			}
			return false
		}
		setDisksFull := func(isFull bool) {
			for _, node := range f.Nodes {
				f.setFaults(node, &weirv1.Faults{DiskFull: &isFull})
			}
			time.Sleep(healTime)
		}
		f.appendWithoutKey(strings.Repeat("x", valueBytes))
		time.Sleep(replica.DefaultKeyWindow + checkpointTime) // A live key would keep its record.
		require.True(t, hasRecordFile())
		setDisksFull(true)
		request := &weirv1.UpdateLogRequest{Name: testLog, RetentionMs: new(uint64(1000)), Confirm: true}
		_, err := node.Admin.UpdateLog(f.newContext(time.Minute), request)
		time.Sleep(checkpointTime)
		isFreed := !hasRecordFile()
		knownbug.ExpectFailure(t, "journal-12", func(t require.TestingT) { require.True(t, isFreed, "error=%v", err) })

		setDisksFull(false)
		time.Sleep(checkpointTime)
		require.False(t, hasRecordFile())
	})
}
