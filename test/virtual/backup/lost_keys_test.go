package backup

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/test/virtual"
)

// requireKeyedAppendRefused also requires that log takes appends without a key.
func requireKeyedAppendRefused(t *testing.T, c *virtual.Cluster, log, value string) {
	appendWithoutKey := func() uint64 {
		result, err := c.Client.Append(t.Context(), log, client.Record{Value: []byte("no key")})
		require.NoError(t, err)
		return result.Offset
	}
	previousOffset := appendWithoutKey()
	// The Go client would repeat the append until its timeout.
	_, err := weirv1.NewLogServiceClient(c.FindLeader(log).Connect("publisher")).Append(t.Context(), &weirv1.AppendRequest{
		Log: log, Records: []*weirv1.Record{{Value: []byte(value)}}, IdempotencyKey: strings.TrimRight(value, "."),
	})
	require.Equal(t, codes.ResourceExhausted, status.Code(err), "%v", err)
	require.ErrorContains(t, err, "key files")
	require.Equal(t, previousOffset+1, appendWithoutKey())
}

// forgetKeys takes the documented step with which an operator accepts the loss of the keys of log.
func forgetKeys(t *testing.T, c *virtual.Cluster, log string) {
	for _, window := range []time.Duration{20 * time.Second, 24 * time.Hour} {
		_, err := c.Admin().UpdateLog(t.Context(), &weirv1.UpdateLogRequest{Name: log, IdempotencyWindowMs: new(uint64(window.Milliseconds())), Confirm: true})
		require.NoError(t, err)
		time.Sleep(30 * time.Second)
	}
}

func requireNewKeyStoredOnce(t *testing.T, c *virtual.Cluster, log string) {
	for _, isDuplicate := range []bool{false, true} {
		result, err := appendKeyed(t.Context(), c, log, "new")
		require.NoError(t, err)
		require.Equal(t, isDuplicate, result.Duplicate)
	}
}

// restoreDamagedLog restores keyedLog in another cluster, after damage to the frames in the second of its three tail objects.
func restoreDamagedLog(t *testing.T, first *virtual.Cluster) (second *virtual.Cluster, repairObject func()) {
	first.CreateLogs(3, keyedLog)
	// The damage is in another block of that object than its directory.
	for _, numbers := range [][2]int{{0, 5}, {5, 35}, {35, keyedValueCount}} {
		appendValues(t, first, keyedLog, numbers[0], numbers[1], keyedValueBytes)
		verifyBackup(t, first)
	}
	first.Destroy()
	tails := selectObjects(first, "/tails/")
	key := slices.MaxFunc(slices.Collect(maps.Keys(tails)), func(a, b string) int { return len(tails[a]) - len(tails[b]) })
	damaged := slices.Clone(tails[key])
	damaged[100] ^= 1
	first.ObjectStore.SetObject(key, damaged)
	second = first.StartSuccessor()
	require.Contains(t, fmt.Sprint(restore(t, second, &weirv1.RestoreRequest{}).Warnings), "refuse keyed appends")
	for range 2 {
		requireKeyedAppendRefused(t, second, keyedLog, createValue(keyedLog, 5, keyedValueBytes))
		collectAfter(second, 0) // It restarts the nodes.
	}
	clusterStatus, err := second.Admin().GetStatus(t.Context(), &weirv1.GetStatusRequest{})
	require.NoError(t, err)
	require.Contains(t, clusterStatus.String(), "key-files")
	return second, func() { first.ObjectStore.SetObject(key, tails[key]) }
}

func TestRestoredLogGetsItsKeysOnceTheirObjectIsBack(t *testing.T) {
	runWithBackup(t, virtual.Options{}, func(t *testing.T, first *virtual.Cluster) {
		second, repairObject := restoreDamagedLog(t, first)
		repairObject()
		second.WaitUntil("a repeat is answered", func(ctx context.Context) error {
			result, err := appendKeyed(ctx, second, keyedLog, createValue(keyedLog, 5, keyedValueBytes))
			require.True(t, err != nil || result.Duplicate)
			return err
		})
		requireDuplicates(t, second, keyedLog, keyedValueCount)
		requireNewKeyStoredOnce(t, second, keyedLog)
		second.WaitUntilHealthy()
		second.WaitUntil("the log is copied", func(context.Context) error {
			if status := getStatus(t, second); slices.ContainsFunc(status.Nodes, func(n *weirv1.NodeBackupStatus) bool { return n.DependentLogCount > 0 }) {
				return fmt.Errorf("%v", status)
			}
			return nil
		})
		verifyBackup(t, second)
	})
}

func TestRestoredLogTakesKeyedAppendsOnceItsLostKeysHaveExpired(t *testing.T) {
	runWithBackup(t, virtual.Options{}, func(t *testing.T, first *virtual.Cluster) {
		second, _ := restoreDamagedLog(t, first)
		forgetKeys(t, second, keyedLog)
		requireNewKeyStoredOnce(t, second, keyedLog)
	})
}
