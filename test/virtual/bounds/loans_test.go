package bounds

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/app/config"
	"github.com/saltmarsh/weir/internal/app/loadgen"
	"github.com/saltmarsh/weir/test/virtual"
	"github.com/saltmarsh/weir/test/virtual/network"
)

func TestLogGoesOnThroughTwoLossesWithoutItsHistory(t *testing.T) {
	t.Parallel()
	virtual.Run(t, virtual.Options{NodeCount: 6, Zones: []string{"a", "b", "c"}}, func(t *testing.T, c *virtual.Cluster) {
		const historyBytes = 8 << 20
		load := loadgen.Config{Logs: 1, Rate: 10, RecordBytes: 100, Duration: 55 * time.Second, Verify: true, IdempotencyKeys: true}
		log := load.FormatLogName(0)
		c.CreateLogs(3, log)
		for range 16 {
			request := &weirv1.AppendRequest{Log: log, Records: []*weirv1.Record{{Value: make([]byte, historyBytes/16)}}}
			_, err := c.Nodes[0].Logs.Append(t.Context(), request)
			require.NoError(t, err)
		}
		replicas := c.FindReplicas(log)
		for _, node := range c.ListOthers(replicas...) {
			c.Network.SetInterface(node.Name, network.Conditions{}, network.Conditions{BytesPerSecond: historyBytes / 8})
		}
		describeLog := func() *weirv1.DescribeLogResponse {
			description, err := replicas[2].Admin.DescribeLog(t.Context(), &weirv1.DescribeLogRequest{Name: log})
			require.NoError(t, err)
			return description
		}
		requireNoMiss(t, c, load, func() {
			replicas[0].Kill()
			time.Sleep(30 * time.Second)
			description := describeLog()
			require.True(t, description.HasSpare)
			require.EqualValues(t, 2, description.MinHistoryCopies)
			lent := description.Replicas[slices.IndexFunc(description.Replicas, (*weirv1.ReplicaStatus).GetIsOnLoan)]
			require.Greater(t, lent.MissingHistoryBytes, uint64(historyBytes))
			require.Error(t, c.CompareReplicas(t.Context()))

			replicas[1].Kill()
			time.Sleep(5 * time.Second)
			description = describeLog()
			require.False(t, description.HasSpare)
			require.EqualValues(t, 1, description.MinHistoryCopies)
		})
		c.WaitUntil("the second loan votes", func(context.Context) error {
			if description := describeLog(); !description.HasSpare || description.MinHistoryCopies < 2 {
				return fmt.Errorf("%v", description)
			}
			return nil
		})

		replicas[0].Start()
		replicas[1].Start()
		c.WaitUntil("the replicas are equal", c.CompareReplicas)
		require.ElementsMatch(t, virtual.ListNames(replicas...), virtual.ListNames(c.FindReplicas(log)...))
	})
}

func TestNewLogsAvoidAFullDisk(t *testing.T) {
	t.Parallel()
	options := virtual.Options{NodeCount: 4, Configure: func(settings *config.Node) { settings.FaultInjection = true }}
	virtual.Run(t, options, func(t *testing.T, c *virtual.Cluster) {
		full := c.Nodes[3]
		_, err := full.Admin.SetFaults(t.Context(), &weirv1.SetFaultsRequest{Node: full.Name, Faults: &weirv1.Faults{DiskFull: new(true)}})
		require.NoError(t, err)
		time.Sleep(time.Second)
		logs := []string{"a", "b", "c", "d"}
		c.CreateLogs(3, logs...)
		for _, log := range logs {
			require.NotContains(t, virtual.ListNames(c.FindReplicas(log)...), full.Name)
		}
	})
}
