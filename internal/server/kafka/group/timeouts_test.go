package group

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
)

// commitWithDelay is startDelayedCommit without the delays of earlier calls. Partition 0 must succeed. It returns the
// error of partition 1.
func (c *consumer) commitWithDelay(cluster *fakeCluster, delay time.Duration) error {
	c.service.config.Logs = cluster
	errs := <-c.startDelayedCommit(delay)
	require.NoError(c.t, errs[0])
	return errs[1]
}

// runAfterTimeout runs test once partition 1 has timed out, with a member that has queued requests.
func runAfterTimeout(t *testing.T, test func(*testing.T, *fakeCluster, *consumer)) {
	runWithMember(t, func(t *testing.T, cluster *fakeCluster, first *consumer) {
		first.hasQueuedRequests = true
		require.ErrorIs(t, first.commitWithDelay(cluster, time.Hour), kerr.CoordinatorLoadInProgress)
		test(t, cluster, first)
	})
}

// blockingFetchLogs answers no FetchCursor.
type blockingFetchLogs struct{ Logs }

func (blockingFetchLogs) FetchCursor(ctx context.Context, _ *catalog.Log, _ string) (*weirv1.Cursor, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestQueuedRequestsDoNotRepeatATimeout(t *testing.T) {
	runAfterTimeout(t, func(t *testing.T, cluster *fakeCluster, first *consumer) {
		startTime := time.Now()
		require.ErrorIs(t, first.commitWithDelay(cluster, time.Hour), kerr.CoordinatorLoadInProgress)
		first.service.config.Logs = blockingFetchLogs{cluster}
		first.service.config.ListPartitions = func(topic string) []*catalog.Log { return listTwoPartitions(topic)[1:] }
		_, err := first.fetchOffset()
		require.ErrorIs(t, err, kerr.CoordinatorLoadInProgress)
		require.Zero(t, time.Since(startTime))
	})
}

func TestLastQueuedCommitHasTheWholeStorageTimeout(t *testing.T) {
	runAfterTimeout(t, func(t *testing.T, cluster *fakeCluster, first *consumer) {
		first.hasQueuedRequests = false
		require.NoError(t, first.commitWithDelay(cluster, StorageTimeout-time.Millisecond))
		first.hasQueuedRequests = true
		require.NoError(t, first.commitWithDelay(cluster, 0))
	})
}

func TestConnectionWithAPermanentQueueRetriesAPartition(t *testing.T) {
	runAfterTimeout(t, func(t *testing.T, cluster *fakeCluster, first *consumer) {
		for range timeoutRetention / time.Second {
			require.ErrorIs(t, first.commitWithDelay(cluster, 0), kerr.CoordinatorLoadInProgress)
			time.Sleep(time.Second)
		}
		require.NoError(t, first.commitWithDelay(cluster, 0))
	})
}
