package fencing

import (
	"context"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kmsg"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/app/config"
	"github.com/saltmarsh/weir/internal/storage/datadir"
	"github.com/saltmarsh/weir/test/virtual"
	"github.com/saltmarsh/weir/test/virtual/network"
)

// The recovered catalog has the first of three retentions, and a node that has missed the last carries over the second.
func TestRecoveredCatalogLowersARetentionOnlyByAnUpdate(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{NodeCount: 5}, func(t *testing.T, f fixture) {
		replicas := f.FindReplicas(testLog)
		survivor, former, carrier := f.ListOthers(replicas...)[0], replicas[0], replicas[1]
		f.setRetention(former, time.Minute)
		f.isolateAndRecover(survivor, catalogLog)
		f.setRetention(former, 2*time.Minute)
		time.Sleep(healTime)
		carrier.Stop()
		f.setRetention(former, time.Hour)
		time.Sleep(3 * time.Minute)
		f.appendValues(former, testLog, "later")

		// Only the carrier reaches the recovered catalog. The log's entries still reach the carrier.
		f.Network.Heal()
		blocked := network.Conditions{RefusedPort: strconv.Itoa(config.DefaultBasePort)}
		f.Network.SetLinks(virtual.ListNames(f.ListOthers(survivor, carrier)...), virtual.ListNames(survivor, carrier), blocked)
		carrier.Start()
		time.Sleep(2 * healTime)
		// The third replica misses an append, so the carrier wins the next election.
		replicas[2].Kill()
		request := &weirv1.AppendRequest{Log: testLog, Records: []*weirv1.Record{{Value: []byte("last")}}, IdempotencyKey: "last"}
		f.WaitUntil("one of the two leads", func(context.Context) (err error) {
			for _, node := range []*virtual.Node{former, carrier} {
				_, err = node.Logs.Append(f.newContext(time.Second), request)
				if err == nil {
					break
				}
			}
			return err
		})
		former.Kill()
		replicas[2].Start()
		time.Sleep(2 * healTime)
		former.Start()
		f.healPartition()
		time.Sleep(2 * healTime)
		f.requireRetention(time.Hour)
		f.requireValues(testLog, "shared", "later", "last")

		f.setRetention(survivor, 3*time.Minute)
		time.Sleep(2 * time.Second)
		page, err := survivor.Logs.Read(t.Context(), &weirv1.ReadRequest{Log: testLog})
		require.NoError(t, err)
		require.Equal(t, []string{"later", "last"}, listValues(page.Records))
	})
}

// runWithLostRaise runs test once the log has a retention of an hour, and the only catalog has the earlier one of a minute.
// The log has the records "shared" and "later", of which the first is 3 minutes old.
func runWithLostRaise(t *testing.T, test func(t *testing.T, f fixture, survivor *virtual.Node)) {
	runFixture(t, virtual.Options{NodeCount: 5}, func(t *testing.T, f fixture) {
		replicas := f.FindReplicas(testLog)
		survivor := f.ListOthers(replicas...)[0]
		f.setRetention(replicas[0], time.Minute)
		f.isolateAndRecover(survivor, catalogLog)
		f.setRetention(replicas[0], time.Hour)
		time.Sleep(3 * time.Minute)
		f.appendValues(replicas[0], testLog, "later")
		for _, node := range f.ListOthers(survivor) {
			node.Stop()
			names, err := node.Disk.Files().List(virtual.DataDirectory)
			require.NoError(t, err)
			for _, name := range names {
				if strings.HasPrefix(name, datadir.CatalogFileName) {
					require.NoError(t, node.Disk.Files().Remove(filepath.Join(virtual.DataDirectory, name)))
				}
			}
		}
		f.Network.Heal()
		for _, node := range f.ListOthers(survivor) {
			node.Start()
			time.Sleep(healTime)
		}
		time.Sleep(healTime)
		f.requireValues(testLog, "shared", "later")
		test(t, f, survivor)
	})
}

func TestUpdateAfterACatalogRecoveryLowersOnlyTheLimitsThatItNames(t *testing.T) {
	t.Parallel()
	runWithLostRaise(t, func(t *testing.T, f fixture, survivor *virtual.Node) {
		for _, request := range []*weirv1.UpdateLogRequest{
			{Name: testLog, IdempotencyWindowMs: new(uint64(10_000))},
			{Name: testLog, RetentionBytes: new(uint64(1 << 30)), Confirm: true},
			{Name: testLog, KafkaLogAppendTime: new(true)},
		} {
			_, err := survivor.Admin.UpdateLog(f.newContext(time.Minute), request)
			require.NoError(t, err)
			time.Sleep(2 * time.Minute)
			f.requireValues(testLog, "shared", "later")
		}
		f.setRetention(survivor, time.Minute)
		time.Sleep(2 * time.Second)
		page, err := survivor.Logs.Read(t.Context(), &weirv1.ReadRequest{Log: testLog})
		require.NoError(t, err)
		require.Empty(t, page.Records)
	})
}

func TestUpdateBelowTheLogsOwnRetentionNeedsConfirmation(t *testing.T) {
	t.Parallel()
	runWithLostRaise(t, func(t *testing.T, f fixture, survivor *virtual.Node) {
		request := &weirv1.UpdateLogRequest{Name: testLog, RetentionMs: new(uint64(3 * time.Minute.Milliseconds()))}
		_, err := survivor.Admin.UpdateLog(f.newContext(time.Minute), request)
		require.ErrorContains(t, err, "of its 2 records")
		request.RetentionMs = new(uint64(time.Hour.Milliseconds()))
		_, err = survivor.Admin.UpdateLog(f.newContext(time.Minute), request)
		require.ErrorContains(t, err, "removes no record yet")
		request.Confirm = true
		_, err = survivor.Admin.UpdateLog(f.newContext(time.Minute), request)
		require.NoError(t, err)
		f.requireValues(testLog, "shared", "later")
	})
}

func TestDescriptionHasTheRetentionThatARecoveredCatalogHasLost(t *testing.T) {
	t.Parallel()
	runWithLostRaise(t, func(t *testing.T, f fixture, survivor *virtual.Node) {
		description, err := survivor.Admin.DescribeLog(f.newContext(callTimeout), &weirv1.DescribeLogRequest{Name: testLog})
		require.NoError(t, err)
		require.EqualValues(t, time.Hour.Milliseconds(), description.Settings.RetentionMs)
		require.EqualValues(t, (24 * time.Hour).Milliseconds(), description.Settings.IdempotencyWindowMs, "the default")

		list, err := survivor.Admin.ListLogs(f.newContext(callTimeout), &weirv1.ListLogsRequest{Prefix: testLog})
		require.NoError(t, err)
		require.Len(t, list.Logs, 1)
		require.EqualValues(t, time.Hour.Milliseconds(), list.Logs[0].Settings.RetentionMs)
		require.Nil(t, list.Logs[0].SizeBytes)

		request := &kmsg.DescribeConfigsRequest{Resources: []kmsg.DescribeConfigsRequestResource{
			{ResourceType: kmsg.ConfigResourceTypeTopic, ResourceName: testLog, ConfigNames: []string{"retention.ms"}},
		}}
		configs, err := request.RequestWith(f.newContext(time.Minute), f.NewKafkaClient("kafka-admin"))
		require.NoError(t, err)
		require.Len(t, configs.Resources[0].Configs, 1, "error_code=%d", configs.Resources[0].ErrorCode)
		require.Equal(t, "3600000", *configs.Resources[0].Configs[0].Value)

		f.setRetention(survivor, 2*time.Minute)
		description, err = survivor.Admin.DescribeLog(f.newContext(callTimeout), &weirv1.DescribeLogRequest{Name: testLog})
		require.NoError(t, err)
		require.EqualValues(t, (2 * time.Minute).Milliseconds(), description.Settings.RetentionMs)
	})
}
