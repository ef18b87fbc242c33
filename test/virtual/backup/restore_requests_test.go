package backup

import (
	"fmt"
	"maps"
	"net/http"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/storage/objectstore/storetest"
	"github.com/saltmarsh/weir/test/machine"
	"github.com/saltmarsh/weir/test/virtual"
	"github.com/saltmarsh/weir/test/virtual/network"
)

// Each log has a key in each of tailRoundCount tail objects, and no two of its ranges share a block.
const tailLogCount, tailRoundCount, tailValueBytes = 6, 20, 70_000

// destroyClusterWithTails returns the logs of c, and an empty successor.
func destroyClusterWithTails(t *testing.T, c *virtual.Cluster, logCount, valueBytes int) (logs []string, successor *virtual.Cluster) {
	for index := range logCount {
		logs = append(logs, fmt.Sprint("log-", index))
	}
	c.CreateLogs(3, logs...)
	for round := range tailRoundCount {
		for _, log := range logs {
			appendValues(t, c, log, round, round+1, valueBytes)
		}
		time.Sleep(6 * time.Second)
	}
	c.Destroy()
	return logs, c.StartSuccessor()
}

func requireTailKeys(t *testing.T, c *virtual.Cluster, logs []string, valueBytes int) {
	for _, log := range logs {
		for round := range tailRoundCount {
			result, err := appendKeyed(t.Context(), c, log, createValue(log, round, valueBytes))
			require.NoError(t, err)
			require.True(t, result.Duplicate, "log=%s round=%d", log, round)
		}
	}
}

func TestRestoreReadsEachTailRangeOnce(t *testing.T) {
	runWithBackup(t, virtual.Options{}, func(t *testing.T, first *virtual.Cluster) {
		logs, second := destroyClusterWithTails(t, first, tailLogCount, tailValueBytes)
		tails := selectObjects(first, "/tails/")
		failingName := path.Base(slices.Sorted(maps.Keys(tails))[1])
		var directoryCount, rangeCount, failureCount atomic.Int64
		first.ObjectStore.SetFault(func(writer http.ResponseWriter, request *http.Request, upstream http.Handler) {
			isTail, isSuffix := strings.Contains(request.URL.Path, "/tails/"), strings.HasPrefix(request.Header.Get("Range"), "bytes=-")
			switch {
			case request.Method != http.MethodGet || !isTail:
			case isSuffix && strings.HasSuffix(request.URL.Path, failingName) && failureCount.Add(1) <= 5:
				// That is every attempt of one request.
				storetest.Reject(http.StatusServiceUnavailable, "SlowDown")(writer, request, upstream)
				return
			case isSuffix:
				directoryCount.Add(1)
			default:
				rangeCount.Add(1)
			}
			storetest.Forward(writer, request, upstream)
		})
		require.Empty(t, restore(t, second, &weirv1.RestoreRequest{}).Warnings)
		require.EqualValues(t, (1+len(second.Nodes))*len(tails), directoryCount.Load(), "the plan and each node read each directory")
		require.Less(t, rangeCount.Load(), int64(2*tailLogCount*tailRoundCount), "three voters share the ranges")
		requireTailKeys(t, second, logs, tailValueBytes)
		second.VerifyReplicas()
	})
}

func TestVotersReadTheKeysThatAnotherCannot(t *testing.T) {
	runWithBackup(t, virtual.Options{}, func(t *testing.T, first *virtual.Cluster) {
		logs, second := destroyClusterWithTails(t, first, tailLogCount, tailValueBytes)
		second.Network.SetLinks([]string{second.Nodes[2].Name}, []string{virtual.ObjectStoreHost}, network.Conditions{IsDropping: true})
		restore(t, second, &weirv1.RestoreRequest{})
		requireTailKeys(t, second, logs, tailValueBytes)
	})
}

// A node restores 128 replicas at a time. Those that it installs after the timeout must not start another timeout for the others.
func TestVotersWaitOnceForTheKeysOfAllLogs(t *testing.T) {
	machine.SkipLongTest(t)
	const logCount, keyReaderTimeout = 480, 20 * time.Second
	runWithBackup(t, virtual.Options{}, func(t *testing.T, first *virtual.Cluster) {
		logs, second := destroyClusterWithTails(t, first, logCount, 0)
		second.Network.SetLinks([]string{second.Nodes[2].Name}, []string{virtual.ObjectStoreHost}, network.Conditions{IsDropping: true})
		startTime := time.Now()
		restore(t, second, &weirv1.RestoreRequest{})
		require.Less(t, time.Since(startTime), 2*keyReaderTimeout)
		requireTailKeys(t, second, logs[:tailLogCount], 0)
	})
}
