package admin

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/core/replica"
	"github.com/saltmarsh/weir/test/virtual/bubble"
)

func TestStatusNamesTheNodeAndTheCause(t *testing.T) {
	bubble.RunParallel(t, func(t *testing.T) {
		c := startCluster(t, 3, time.Hour)
		c.createLogs(3, "payments")
		for _, test := range []struct {
			expected string
			faults   *weirv1.Faults
		}{
			{"fsync:n3", &weirv1.Faults{FsyncDelayNanos: new(int64(300 * time.Millisecond))}},
			{"apply:n3", &weirv1.Faults{ApplyBytesPerSecond: new(uint64(1))}},
			{"network:n3", &weirv1.Faults{DropFrom: []string{"n2"}}},
			{"disk-space:n3", &weirv1.Faults{DiskFull: new(true)}},
		} {
			_, err := c.getAdmin().SetFaults(t.Context(), &weirv1.SetFaultsRequest{Node: "n3", Faults: test.faults})
			require.NoError(t, err)
			c.waitForStatus(func(t *assert.CollectT, status *weirv1.GetStatusResponse) {
				c.appendValues("payments", time.Now().String())
				require.Contains(t, listCauses(status), test.expected)
				require.Equal(t, "degraded", status.Health)
			})
			_, err = c.getAdmin().ClearFaults(t.Context(), &weirv1.ClearFaultsRequest{Node: "n3"})
			require.NoError(t, err)
		}
		c.requireVerified()
	})
}

func TestStatusIgnoresATransferBetweenTwoAnswers(t *testing.T) {
	bubble.RunParallel(t, func(t *testing.T) {
		c := startCluster(t, 3, time.Hour)
		c.createLogs(3, "payments")
		c.waitUntilHealthy()
		service := c.getAdmin()
		state := service.cluster.Catalog()
		surveyed := service.surveyLogs(t.Context(), state, state.AllLogs())
		for _, status := range surveyed.replicas {
			if status.Leader != status.Node {
				status.Leader = ""
			}
		}
		require.Equal(t, "degraded", buildStatus(surveyed, "").Health)
		service.confirmLeaders(t.Context(), surveyed)
		require.Equal(t, "healthy", buildStatus(surveyed, "").Health)
	})
}

func TestStatusIgnoresAMoveDuringTheSurvey(t *testing.T) {
	bubble.RunParallel(t, func(t *testing.T) {
		c := startCluster(t, 3, time.Hour)
		c.createLogs(1, "payments")
		c.waitUntilHealthy()
		service := c.getAdmin()
		outdated := service.cluster.Catalog()
		request := &weirv1.MoveReplicaRequest{Log: "payments", FromNode: c.describeLog("payments").Leader, ToNode: "n1"}
		if request.FromNode == request.ToNode {
			request.ToNode = "n2"
		}
		_, err := service.MoveReplica(t.Context(), request)
		require.NoError(t, err)
		c.requireVerified()
		surveyed := service.surveyLogs(t.Context(), outdated, outdated.AllLogs())
		require.EqualValues(t, 1, buildStatus(surveyed, "").UnavailableLogCount)
		service.confirmLeaders(t.Context(), surveyed)
		require.Zero(t, buildStatus(surveyed, "").UnavailableLogCount)
	})
}

func TestStatusIsUnavailableWhileALogWithALeaderCannotCommit(t *testing.T) {
	bubble.RunParallel(t, func(t *testing.T) {
		c := startCluster(t, 3, time.Hour)
		c.createLogs(3, "payments")
		c.waitUntilHealthy()
		service := c.getAdmin()
		state := service.cluster.Catalog()
		surveyed := service.surveyLogs(t.Context(), state, state.AllLogs())
		log := state.Logs()[0]
		surveyed.viewLog(log).leader.StallCause = string(replica.StallNoCommit)
		status := buildStatus(surveyed, "")
		require.Equal(t, "unavailable", status.Health)
		require.Contains(t, listCauses(status), "stalled:")
		require.Equal(t, "unavailable", status.Logs[0].Health)
		require.Equal(t, "unavailable: "+string(replica.StallNoCommit), status.Logs[0].Problem)
	})
}

func TestReportsWorkWithoutAMajority(t *testing.T) {
	bubble.RunParallel(t, func(t *testing.T) {
		c := startCluster(t, 3, time.Hour)
		c.createLogs(3, "payments")
		c.nodes[2].stop()
		c.waitForStatus(func(t *assert.CollectT, status *weirv1.GetStatusResponse) {
			require.Subset(t, listCauses(status), []string{"unreachable:n3", "no-spare-replica:"})
			require.Equal(t, "degraded", status.Health)
		})
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		verified, err := c.getAdmin().Verify(ctx, &weirv1.VerifyRequest{})
		require.NoError(t, err)
		require.Len(t, verified.Failures, 2)
		require.Equal(t, []string{"_catalog", "payments"}, []string{verified.Failures[0].Log, verified.Failures[1].Log})

		c.nodes[1].stop()
		c.waitForStatus(func(t *assert.CollectT, status *weirv1.GetStatusResponse) {
			require.Equal(t, "unavailable", status.Health)
			require.EqualValues(t, 1, status.UnavailableLogCount)
		})
		require.Contains(t, c.describeLog("payments").Problem, "the replica on n2 is unreachable")
	})
}

func TestRecoveryEstimateUsesTheCurrentEndOfTheStream(t *testing.T) {
	newest := &weirv1.ReplicaStatus{StreamEndByte: 9000, StoredBytes: 5000}
	for name, test := range map[string]struct {
		recovery        *weirv1.Recovery
		expectedBytes   uint64
		expectedSeconds float64
	}{
		"stale end": {
			&weirv1.Recovery{ReceivedBytes: 100, PositionByte: 7000, BytesPerSecond: 100}, 2000, 20,
		},
		"write rate known": {
			&weirv1.Recovery{
				ReceivedBytes: 100, PositionByte: 7000, RemainingBytes: 2000, BytesPerSecond: 100, RemainingSeconds: 50,
			},
			2000, 50,
		},
		"diverging": {
			&weirv1.Recovery{ReceivedBytes: 100, PositionByte: 7000, BytesPerSecond: 100, RemainingSeconds: -1}, 2000,
			-1,
		},
		"not begun, with trimming": {&weirv1.Recovery{RemainingSeconds: -1}, 5000, -1},
	} {
		updateRecoveryEstimate(test.recovery, 8000, newest)
		require.Equal(t, test.expectedBytes, test.recovery.RemainingBytes, name)
		require.Equal(t, test.expectedSeconds, test.recovery.RemainingSeconds, name)
	}
}

func TestStatusCountsTheUnavailableLogsOfEachNode(t *testing.T) {
	bubble.RunParallel(t, func(t *testing.T) {
		c := startCluster(t, 3, time.Hour)
		names := make([]string, 4*maxListedLogs)
		for index := range names {
			names[index] = fmt.Sprint("log-", index)
		}
		c.createLogs(1, names...)
		c.waitUntilHealthy()
		c.nodes[2].stop()
		c.waitForStatus(func(t *assert.CollectT, status *weirv1.GetStatusResponse) {
			require.Greater(t, int(status.UnavailableLogCount), len(status.Logs))
			for index, expectedCount := range []uint32{0, 0, status.UnavailableLogCount} {
				require.Equal(t, &expectedCount, status.Nodes[index].UnavailableLogCount, "index=%d", index)
			}
		})
	})
}
