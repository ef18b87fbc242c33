package admin

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/test/virtual/bubble"
)

func TestProtectedLogKeepsItsRecordsAndRetention(t *testing.T) {
	bubble.RunParallel(t, func(t *testing.T) {
		c := startCluster(t, 3, time.Hour)
		const hourMs = uint64(time.Hour / time.Millisecond)
		_, err := c.getAdmin().CreateLogs(t.Context(), &weirv1.CreateLogsRequest{
			Names: []string{"payments"}, Settings: &weirv1.LogSettings{Protected: true, RetentionMs: hourMs},
		})
		require.NoError(t, err)
		c.appendValues("payments", "first")
		for _, n := range c.nodes {
			n.stop()
			n.start()
		}
		c.waitUntilHealthy()
		admin := c.getAdmin()

		for _, isForced := range []bool{false, true} {
			_, err = admin.DeleteLog(t.Context(), &weirv1.DeleteLogRequest{Name: "payments", Force: isForced})
			require.ErrorContains(t, err, `log "payments" is protected against deletion`)
		}
		for _, request := range []*weirv1.UpdateLogRequest{
			{RetentionMs: new(hourMs - 1)},
			{RetentionMs: new(hourMs - 1), Confirm: true},
			{RetentionBytes: new(uint64(1 << 40)), Confirm: true},
			{RetentionMs: new(uint64(1)), Confirm: true, Protected: new(false)},
			{RetentionMs: new(uint64(1)), Confirm: true, KafkaTopic: "payments"},
		} {
			request.Name = "payments"
			_, err = admin.UpdateLog(t.Context(), request)
			requireErrorCode(t, weirv1.ErrorCode_ERROR_CODE_FAILED_PRECONDITION, err)
			require.ErrorContains(t, err, "protected against a lower retention", "request=%v", request)
		}
		for _, request := range []*weirv1.UpdateLogRequest{{}, {Confirm: true}, {Confirm: true, Protected: new(false)}} {
			request.Name, request.ReplicaCount = "payments", new(uint32(1))
			_, err = admin.UpdateLog(t.Context(), request)
			require.ErrorContains(t, err, "protected against a change to one replica", "request=%v", request)
		}
		_, err = admin.UpdateLog(t.Context(), &weirv1.UpdateLogRequest{Name: "payments", RetentionMs: new(2 * hourMs)})
		require.NoError(t, err)
		require.True(t, c.describeLog("payments").Settings.Protected)
		c.requireValues("payments", "first")

		_, err = admin.UpdateLog(t.Context(), &weirv1.UpdateLogRequest{Name: "payments", Protected: new(false)})
		require.NoError(t, err)
		lowering := &weirv1.UpdateLogRequest{Name: "payments", RetentionMs: new(hourMs)}
		_, err = admin.UpdateLog(t.Context(), lowering)
		require.ErrorContains(t, err, "lowers its retention to 1h0m0s, which removes no record yet")
		lowering.Confirm = true
		_, err = admin.UpdateLog(t.Context(), lowering)
		require.NoError(t, err)
		_, err = admin.DeleteLog(t.Context(), &weirv1.DeleteLogRequest{Name: "payments"})
		require.NoError(t, err)
	})
}

func TestOneProtectedPartitionKeepsItsWholeTopic(t *testing.T) {
	bubble.RunParallel(t, func(t *testing.T) {
		c := startCluster(t, 3, time.Hour)
		admin := c.getAdmin()
		names := []string{"orders-0", "orders-1", "orders-2"}
		_, err := admin.CreateLogs(t.Context(), &weirv1.CreateLogsRequest{Names: names, PartitionCount: 3})
		require.NoError(t, err)
		lowering := &weirv1.UpdateLogRequest{Name: "orders-0", KafkaTopic: "orders", RetentionMs: new(uint64(1))}
		_, err = admin.UpdateLog(t.Context(), lowering)
		require.ErrorContains(t, err, "repeat it with --yes")

		_, err = admin.UpdateLog(t.Context(), &weirv1.UpdateLogRequest{Name: "orders-1", Protected: new(true)})
		require.NoError(t, err)
		lowering.Confirm = true
		_, err = admin.UpdateLog(t.Context(), lowering)
		require.ErrorContains(t, err, `log "orders-1" is protected`)
		_, err = admin.DeleteLog(t.Context(), &weirv1.DeleteLogRequest{Name: "orders-0", KafkaTopic: "orders"})
		require.ErrorContains(t, err, `log "orders-1" is protected`)
		for _, name := range names {
			require.Zero(t, c.describeLog(name).Settings.RetentionMs)
		}

		_, err = admin.UpdateLog(t.Context(), &weirv1.UpdateLogRequest{Name: "orders-0", KafkaTopic: "orders", Protected: new(true)})
		require.NoError(t, err)
		_, err = admin.CreateLogs(t.Context(), &weirv1.CreateLogsRequest{Names: []string{"orders-3"}, PartitionCount: 4})
		require.NoError(t, err)
		for _, name := range append(names, "orders-3") {
			require.True(t, c.describeLog(name).Settings.Protected, "log=%s", name)
		}
	})
}

func TestLaterPartitionOfAProtectedTopicIsProtected(t *testing.T) {
	bubble.RunParallel(t, func(t *testing.T) {
		c := startCluster(t, 3, time.Hour)
		const hourMs = uint64(time.Hour / time.Millisecond)
		_, err := c.getAdmin().CreateLogs(t.Context(), &weirv1.CreateLogsRequest{
			Names: []string{"orders"}, Settings: &weirv1.LogSettings{Protected: true, RetentionMs: hourMs},
		})
		require.NoError(t, err)
		addPartition := func(replicaCount uint32, settings *weirv1.LogSettings) error {
			_, err := c.getAdmin().CreateLogs(t.Context(), &weirv1.CreateLogsRequest{
				Names: []string{"orders-1"}, PartitionCount: 2, ReplicaCount: replicaCount, Settings: settings,
			})
			return err
		}
		require.ErrorContains(t, addPartition(1, nil), "a partition with one replica")
		require.ErrorContains(t, addPartition(3, &weirv1.LogSettings{RetentionMs: hourMs - 1}), "a partition with a lower retention")
		require.ErrorContains(t, addPartition(3, &weirv1.LogSettings{RetentionBytes: 1 << 40}), "a partition with a lower retention")
		require.NoError(t, addPartition(3, &weirv1.LogSettings{IdempotencyWindowMs: hourMs}))
		_, err = c.getAdmin().DeleteLog(t.Context(), &weirv1.DeleteLogRequest{Name: "orders-1"})
		require.ErrorContains(t, err, "protected against deletion")
	})
}
