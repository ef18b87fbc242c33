package backup

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/storage/objectstore/storetest"
	"github.com/saltmarsh/weir/test/virtual"
)

func TestRestoreKeepsTheRaisedLimitsThatOnlyItsCheckpointHas(t *testing.T) {
	runWithBackup(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		const lowMs, highMs = 4000, 3_600_000
		settings := &weirv1.LogSettings{RetentionMs: lowMs, IdempotencyWindowMs: lowMs}
		_, err := c.Admin().CreateLogs(t.Context(), &weirv1.CreateLogsRequest{Names: []string{"log"}, Settings: settings})
		require.NoError(t, err)
		time.Sleep(maxLoss)
		c.ObjectStore.SetFault(func(writer http.ResponseWriter, request *http.Request, upstream http.Handler) {
			if request.Method == http.MethodPut && strings.Contains(request.URL.Path, "/catalogs/") {
				storetest.Hang(writer, request, upstream)
			} else {
				storetest.Forward(writer, request, upstream)
			}
		})
		update := &weirv1.UpdateLogRequest{Name: "log", Confirm: true, RetentionMs: new(uint64(highMs)), IdempotencyWindowMs: new(uint64(highMs))}
		_, err = c.Admin().UpdateLog(t.Context(), update)
		require.NoError(t, err)
		_, err = appendKeyed(t.Context(), c, "log", "payment")
		require.NoError(t, err)
		time.Sleep(maxLoss)

		restore := &weirv1.RestoreRequest{ObjectStore: virtual.ObjectStoreURL, Log: "log", NewName: "copy", Confirm: true}
		_, err = c.Admin().Restore(t.Context(), restore)
		require.NoError(t, err)
		c.ObjectStore.SetFault(storetest.Forward)
		time.Sleep(time.Minute)
		result, err := appendKeyed(t.Context(), c, "copy", "payment")
		require.NoError(t, err)
		require.True(t, result.Duplicate)
		require.Len(t, readRecords(t, c, "copy"), 1)
	})
}
