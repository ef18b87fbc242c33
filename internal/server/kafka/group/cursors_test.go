package group

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
)

// delayedTokenLogs issues the fencing tokens of all partitions but 0 after delay.
type delayedTokenLogs struct {
	Logs
	delay time.Duration
	// onlyLog, if not empty, limits the delay to one partition.
	onlyLog string
}

func (l delayedTokenLogs) UpdateCursor(
	ctx context.Context, log *catalog.Log, name string, value *weirv1.Cursor, token uint64,
) error {
	if log.Name != testTopic+"-0" && token == 0 && (l.onlyLog == "" || l.onlyLog == log.Name) {
		select {
		case <-time.After(l.delay):
		case <-ctx.Done():
		}
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	return l.Logs.UpdateCursor(ctx, log, name, value, token)
}

func listTwoPartitions(topic string) []*catalog.Log {
	return []*catalog.Log{{ID: 10, Name: topic + "-0"}, {ID: 11, Name: topic + "-1"}}
}

// startDelayedCommit commits offset 5 in partitions 1 and 0. The channel receives their errors, indexed by partition.
func (c *consumer) startDelayedCommit(delay time.Duration) <-chan [2]error {
	c.service.config.ListPartitions = listTwoPartitions
	c.service.config.Logs = delayedTokenLogs{Logs: c.service.config.Logs, delay: delay}
	request := &kmsg.OffsetCommitRequest{
		Group: c.group, MemberID: c.memberID, Generation: c.generation,
		Topics: []kmsg.OffsetCommitRequestTopic{
			{Topic: c.topic, Partitions: []kmsg.OffsetCommitRequestTopicPartition{{Partition: 1, Offset: 5}, {Offset: 5}}},
		},
	}
	results := make(chan [2]error, 1)
	go func() {
		var errs [2]error
		for _, result := range c.service.OffsetCommit(c.t.Context(), c.getClient(), request).Topics[0].Partitions {
			errs[result.Partition] = kerr.ErrorForCode(result.ErrorCode)
		}
		results <- errs
	}()
	return results
}

func TestUnavailablePartitionFailsNoOtherCommit(t *testing.T) {
	runWithMember(t, func(t *testing.T, _ *fakeCluster, first *consumer) {
		require.Equal(t, [2]error{nil, kerr.CoordinatorLoadInProgress}, <-first.startDelayedCommit(time.Hour))
		first.requireOffset(5)
	})
}

func TestSlowPartitionHasTheWholeStorageTimeout(t *testing.T) {
	runWithMember(t, func(t *testing.T, _ *fakeCluster, first *consumer) {
		require.Equal(t, [2]error{}, <-first.startDelayedCommit(StorageTimeout-time.Millisecond))
	})
}

func TestLateFencingTokenIsFollowedByItsOwnCheck(t *testing.T) {
	runWithMember(t, func(t *testing.T, cluster *fakeCluster, first *consumer) {
		results := first.startDelayedCommit(4 * time.Second)
		time.Sleep(3 * time.Second)
		require.NoError(t, first.sendLeave())
		require.Equal(t, [2]error{nil, kerr.UnknownMemberID}, <-results)
		require.Nil(t, cluster.cursors[testTopic+"-1/"+testGroup])
	})
}

func TestPartialCommitListsAStoredOffsetFirst(t *testing.T) {
	runWithMember(t, func(t *testing.T, cluster *fakeCluster, first *consumer) {
		first.service.config.ListPartitions = listTwoPartitions
		first.service.config.Logs = delayedTokenLogs{Logs: cluster, delay: time.Hour}
		partitions := []kmsg.OffsetCommitRequestTopicPartition{{Partition: 1, Offset: 5}, {Offset: 5}}
		response := first.service.OffsetCommit(t.Context(), first.getClient(), &kmsg.OffsetCommitRequest{
			Group: testGroup, MemberID: first.memberID, Generation: first.generation,
			Topics: []kmsg.OffsetCommitRequestTopic{{Topic: "orders", Partitions: partitions}, {Topic: testTopic, Partitions: partitions}},
		})
		code := kerr.CoordinatorLoadInProgress.Code
		require.Equal(t, []kmsg.OffsetCommitResponseTopic{
			{Topic: testTopic, Partitions: []kmsg.OffsetCommitResponseTopicPartition{{}, {Partition: 1, ErrorCode: code}}},
			{Topic: "orders", Partitions: []kmsg.OffsetCommitResponseTopicPartition{{Partition: 1, ErrorCode: code}, {ErrorCode: code}}},
		}, response.Topics)
	})
}

// commitManyPartitions commits offset 5 in partitionCount partitions of logs, and lists partition 0 last.
func (c *consumer) commitManyPartitions(logs Logs, partitionCount int32) (storedCount int32) {
	var partitions []*catalog.Log
	topic := kmsg.OffsetCommitRequestTopic{Topic: c.topic}
	for index := range partitionCount {
		partitions = append(partitions, &catalog.Log{Name: fmt.Sprint(c.topic, "-", index)})
		topic.Partitions = append(topic.Partitions,
			kmsg.OffsetCommitRequestTopicPartition{Partition: partitionCount - 1 - index, Offset: 5})
	}
	c.service.config.ListPartitions = func(string) []*catalog.Log { return partitions }
	c.service.config.Logs = logs
	response := c.service.OffsetCommit(c.t.Context(), c.getClient(), &kmsg.OffsetCommitRequest{
		Group: c.group, MemberID: c.memberID, Generation: c.generation, Topics: []kmsg.OffsetCommitRequestTopic{topic},
	})
	for _, result := range response.Topics[0].Partitions {
		if result.ErrorCode == 0 {
			storedCount++
		}
	}
	return storedCount
}

func TestManyUnavailablePartitionsFailNoOtherCommit(t *testing.T) {
	for _, partitionCount := range []int32{1 + maxRequestCursorCalls, catalog.MaxPartitions} {
		t.Run(fmt.Sprint(partitionCount), func(t *testing.T) {
			runWithMember(t, func(t *testing.T, cluster *fakeCluster, first *consumer) {
				logs := delayedTokenLogs{Logs: cluster, delay: time.Hour}
				require.EqualValues(t, 1, first.commitManyPartitions(logs, partitionCount))
				first.requireOffset(5)
			})
		})
	}
}

func TestSlowPartitionOfALargeCommitGetsASecondAttempt(t *testing.T) {
	runWithMember(t, func(t *testing.T, cluster *fakeCluster, first *consumer) {
		logs := delayedTokenLogs{Logs: cluster, delay: 3 * time.Second, onlyLog: testTopic + "-1"}
		require.EqualValues(t, 1+maxRequestCursorCalls, first.commitManyPartitions(logs, 1+maxRequestCursorCalls))
	})
}
