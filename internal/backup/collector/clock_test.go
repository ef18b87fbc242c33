package collector

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/backup/bucket"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/objectstore"
	"github.com/saltmarsh/weir/internal/storage/objectstore/envelope"
	"github.com/saltmarsh/weir/internal/storage/objectstore/storetest"
	"github.com/saltmarsh/weir/internal/storage/vfs"
)

func TestTimeOfAFullStoreAdvancesUntilALastLeaseWouldExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const day, window = 24 * time.Hour, 7 * 24 * time.Hour
		store := storetest.OpenDirectory(t, vfs.NewMemFS(), "/store", objectstore.Create)
		target, writeErr := bucket.New(store, envelope.Options{AllowsPlaintext: true}, "cluster"), errors.New("full")
		var clock storeClock
		_, err := clock.estimateTime(t.Context(), target, window, writeErr)
		require.ErrorIs(t, err, writeErr)
		putLease := func(node ids.NodeID, delay time.Duration) time.Time {
			time.Sleep(delay)
			require.NoError(t, target.PutLease(t.Context(), bucket.Lease{Node: node, RestoreWindow: window, Process: uint64(node)}))
			return time.Now()
		}
		putLease(1, 0)
		putLease(2, window)
		leaseTime := putLease(2, day)
		lastWriteTime := putLease(3, day)
		requireTime := func(delay time.Duration, expected time.Time) {
			time.Sleep(delay)
			actual, err := clock.estimateTime(t.Context(), target, window, writeErr)
			require.NoError(t, err)
			require.WithinDuration(t, expected, actual, time.Microsecond)
		}
		requireTime(day, lastWriteTime)
		requireTime(day, lastWriteTime.Add(day))
		requireTime(2*window, leaseTime.Add(window))
	})
}
