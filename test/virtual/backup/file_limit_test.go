package backup

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/test/virtual"
	"github.com/saltmarsh/weir/test/virtual/disk"
)

// countUnfinishedKeyFiles first lets the nodes block, because a listing is not atomic.
func countUnfinishedKeyFiles(node *virtual.Node) (count int) {
	synctest.Wait()
	for _, path := range node.Disk.ListFiles("/") {
		if strings.HasSuffix(path, ".keyindex.tmp") {
			count++
		}
	}
	return count
}

func TestRestoreKeepsItsKeyFilesWithinTheFileLimit(t *testing.T) {
	const requestLimit = 2
	runWithBackup(t, virtual.Options{NodeCount: 1, ObjectStoreRequests: requestLimit}, func(t *testing.T, first *virtual.Cluster) {
		// One key for each log causes no merge, which would open further files.
		var logs []string
		for index := range 20 {
			logs = append(logs, fmt.Sprint("log-", index))
		}
		first.CreateLogs(1, logs...)
		for _, log := range logs {
			appendValues(t, first, log, 0, 1, 100)
		}
		verifyBackup(t, first)
		first.Destroy()
		second := first.StartSuccessor()
		node := second.Nodes[0]
		node.Disk.SetSpeed(disk.Speed{SyncLatency: 50 * time.Millisecond})
		results := make(chan error, 1)
		go func() {
			_, err := tryRestore(t, second, &weirv1.RestoreRequest{})
			results <- err
		}()
		peakCount := 0
		for ; len(results) == 0; time.Sleep(20 * time.Millisecond) {
			peakCount = max(peakCount, countUnfinishedKeyFiles(node))
		}
		require.NoError(t, <-results)
		require.Equal(t, requestLimit, peakCount)
	})
}
