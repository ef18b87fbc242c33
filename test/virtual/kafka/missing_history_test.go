package kafka

import (
	"bytes"
	"context"
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/internal/app/config"
	"github.com/saltmarsh/weir/test/virtual"
	"github.com/saltmarsh/weir/test/virtual/disk"
)

const (
	historyRecordCount = 300
	// unreadableOffset is near the end of the history, so the fetch of a missing range stops there.
	unreadableOffset = historyRecordCount - 10
)

// lowerLimits makes a stopped follower need a snapshot soon, and gives the history many segments.
func lowerLimits(settings *config.Node) {
	settings.BacklogLimitBytes, settings.SegmentBytes = 2*config.MiB, 256*config.KiB
}

func createHistoryRecord(offset uint64) client.Record {
	return client.Record{Key: fmt.Appendf(nil, "key-%d", offset), Value: []byte(fmt.Sprintf("value-%d-", offset) + strings.Repeat("v", 20_000))}
}

// electLeaderWithoutHistory leaves a leader that has only a tail. Of the history's holders, one is stopped, and the other is
// too slow to lead and has lost the record at unreadableOffset. With damagesBoth, so has the stopped one.
func electLeaderWithoutHistory(
	t *testing.T, c *virtual.Cluster, damagesBoth bool,
) (leader, slowHolder, stoppedHolder *virtual.Node, records []client.StoredRecord) {
	replicas := c.FindReplicas(topicName)
	slowHolder, stoppedHolder, leader = replicas[0], replicas[1], replicas[2]
	leader.Kill()
	for offset := range uint64(historyRecordCount) {
		_, err := c.Client.Append(t.Context(), topicName, createHistoryRecord(offset))
		require.NoError(t, err)
	}
	for len(records) < historyRecordCount {
		page, err := c.Client.Read(t.Context(), topicName, client.AtOffset(uint64(len(records))), historyRecordCount)
		require.NoError(t, err)
		records = append(records, page.Records...)
	}
	c.DamageValue(slowHolder, records[unreadableOffset].Value)
	if damagesBoth {
		c.DamageValue(stoppedHolder, records[unreadableOffset].Value)
	}
	stoppedHolder.Stop()
	leader.Start()
	c.FindLeader(topicName)
	slowHolder.Disk.SetSpeed(disk.Speed{SyncLatency: 200 * time.Millisecond})
	// The leader would hand over to a healthy holder.
	for range 20 {
		_, err := c.Client.Append(t.Context(), topicName, client.Record{Value: []byte("tail")})
		require.NoError(t, err)
	}
	_, err := leader.Admin.TransferLeader(t.Context(), &weirv1.TransferLeaderRequest{Log: topicName, ToNode: leader.Name})
	require.NoError(t, err)
	return leader, slowHolder, stoppedHolder, records
}

func getPath(t *testing.T, c *virtual.Cluster, node *virtual.Node, format string, arguments ...any) (statusCode int, body string) {
	response, err := c.NewHTTPClient(virtual.ClientHost).Get(
		fmt.Sprintf("http://%s/v1/logs/%s/", node.Settings.HTTPAddress, topicName) + fmt.Sprintf(format, arguments...))
	require.NoError(t, err)
	defer response.Body.Close()
	contents, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, string(contents)
}

// requireReadable reads, seeks and looks up expected through every interface. HTTP goes through a follower.
func requireReadable(t *testing.T, c *virtual.Cluster, expected client.StoredRecord) {
	t.Helper()
	for _, start := range []client.Position{client.AtOffset(expected.Offset), client.AtTime(expected.Timestamp)} {
		page, err := c.Client.Read(t.Context(), topicName, start, 1)
		require.NoError(t, err)
		require.Equal(t, []client.StoredRecord{expected}, page.Records)
	}
	reader := c.Client.NewReader(topicName, client.AtOffset(expected.Offset))
	defer reader.Close()
	next, err := reader.Next(t.Context())
	require.NoError(t, err)
	require.Equal(t, expected, next[0])
	matches, err := c.Client.LookupKeyBefore(t.Context(), topicName, expected.Key, expected.Offset+5, 1)
	require.NoError(t, err)
	require.Equal(t, []client.StoredRecord{expected}, matches)

	replicas := slices.DeleteFunc(c.FindReplicas(topicName), func(node *virtual.Node) bool { return !node.IsRunning() })
	_, body := getPath(t, c, replicas[1], "records?from=%d&limit=1", expected.Offset)
	require.Contains(t, body, base64.StdEncoding.EncodeToString(expected.Value))

	b := connectBroker(t, c, replicas[0])
	fetched := b.fetch(newFetchRequest(topicName, int64(expected.Offset)))
	requireCode(t, nil, fetched.ErrorCode)
	require.True(t, bytes.Contains(fetched.RecordBatches, expected.Value))
	listed := b.listOffset(topicName, expected.Timestamp.UnixMilli())
	requireCode(t, nil, listed.ErrorCode)
	require.Equal(t, expected.Timestamp.UnixMilli(), listed.Timestamp)
}

// requireUnavailable checks that every interface reports the record unreadable as an error that its clients retry.
func requireUnavailable(t *testing.T, c *virtual.Cluster, leader, follower *virtual.Node, unreadable client.StoredRecord) {
	const message = "unreadable until a node that has them is reachable"
	for _, node := range []*virtual.Node{leader, follower} {
		for _, path := range []string{
			fmt.Sprintf("records?from=%d", unreadable.Offset),
			fmt.Sprintf("records?fromTimeUnixNanos=%d", unreadable.Timestamp.UnixNano()),
			"lookup?key=" + base64.URLEncoding.EncodeToString(unreadable.Key),
		} {
			statusCode, body := getPath(t, c, node, "%s", path)
			require.Equal(t, http.StatusServiceUnavailable, statusCode, body)
			require.Contains(t, body, message)
		}
	}
	_, err := c.Client.Read(t.Context(), topicName, client.AtOffset(unreadable.Offset), 1)
	require.ErrorIs(t, err, client.ErrTimeout)
	require.ErrorContains(t, err, message)
	b := connectBroker(t, c, leader)
	requireCode(t, kerr.NotLeaderForPartition, b.fetch(newFetchRequest(topicName, int64(unreadable.Offset))).ErrorCode)
}

func TestLeaderWithoutHistoryAnswersFromItsHolders(t *testing.T) {
	runWithTopic(t, virtual.Options{Configure: lowerLimits}, func(t *testing.T, c *virtual.Cluster, _ *virtual.Node) {
		leader, slowHolder, stoppedHolder, records := electLeaderWithoutHistory(t, c, false)
		for _, offset := range []int{0, 1, historyRecordCount / 2, unreadableOffset - 20} {
			requireReadable(t, c, records[offset])
		}
		requireUnavailable(t, c, leader, slowHolder, records[unreadableOffset])

		// The trim search of a retention by size ends in the missing range.
		_, err := leader.Admin.UpdateLog(t.Context(), &weirv1.UpdateLogRequest{Name: topicName, RetentionBytes: new(uint64(3 << 20)), Confirm: true})
		require.NoError(t, err)
		c.WaitUntil("retention has trimmed exactly", func(ctx context.Context) error {
			page, err := c.Client.Read(ctx, topicName, client.Position{}, 1)
			if expected := uint64(historyRecordCount - (3<<20)/20_020 - 1); err == nil && page.FirstOffset != expected {
				err = fmt.Errorf("firstOffset=%d, expected %d", page.FirstOffset, expected)
			}
			return err
		})
		require.Equal(t, leader, c.FindLeader(topicName))

		consumed := make(chan []*kgo.Record, 1)
		consumer := c.NewKafkaClient(virtual.ClientHost, kgo.ConsumeTopics(topicName),
			kgo.ConsumeStartOffset(kgo.NewOffset().At(unreadableOffset)), kgo.ConsumeResetOffset(kgo.NewOffset().AtEnd()))
		go func() { consumed <- consumer.PollFetches(t.Context()).Records() }()
		time.Sleep(10 * time.Second)
		require.Empty(t, consumed)
		stoppedHolder.Start()
		require.EqualValues(t, unreadableOffset, (<-consumed)[0].Offset)
		slowHolder.Disk.SetSpeed(disk.DefaultSpeed)
		c.WaitUntilHealthy()
		requireReadable(t, c, records[unreadableOffset])
		c.VerifyReplicas()
	})
}

func TestVerifyFailsWhileAVoterLacksARange(t *testing.T) {
	runWithTopic(t, virtual.Options{Configure: lowerLimits}, func(t *testing.T, c *virtual.Cluster, _ *virtual.Node) {
		leader, slowHolder, stoppedHolder, _ := electLeaderWithoutHistory(t, c, true)
		slowHolder.Disk.SetSpeed(disk.DefaultSpeed)
		stoppedHolder.Start()
		require.ErrorContains(t, c.CompareReplicas(t.Context()), fmt.Sprintf("the replica on %s lacks", leader.Name))
	})
}
