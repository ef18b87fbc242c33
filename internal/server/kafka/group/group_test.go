package group

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
)

func TestSilentMemberIsRemovedAndItsCommitRefused(t *testing.T) {
	runWithMember(t, func(t *testing.T, _ *fakeCluster, first *consumer) {
		silent := newConsumer(t, first.service)
		addMember(t, silent, first)
		require.NoError(t, silent.commitOffset(5))
		time.Sleep(testSessionTimeout - time.Second)
		require.NoError(t, first.sendHeartbeat())
		time.Sleep(2 * time.Second)
		require.ErrorIs(t, first.sendHeartbeat(), kerr.RebalanceInProgress)
		require.ErrorIs(t, silent.commitOffset(9), kerr.UnknownMemberID)
		require.NoError(t, first.commitOffset(6), "a member commits before it joins again")

		outdated := *first
		require.NoError(t, first.sendJoin())
		require.ErrorIs(t, outdated.commitOffset(9), kerr.IllegalGeneration)
		require.ErrorIs(t, first.commitOffset(9), kerr.RebalanceInProgress)
		require.ErrorIs(t, newConsumer(t, first.service).commitOffset(9), kerr.UnknownMemberID)
		first.requireOffset(6)
	})
}

func TestRebalanceEndsWithoutMemberThatOnlySendsHeartbeats(t *testing.T) {
	runWithMember(t, func(t *testing.T, _ *fakeCluster, first *consumer) {
		second := newConsumer(t, first.service)
		finishJoin := second.startJoin(t.Context())
		sendHeartbeats := func(c *consumer, expected error) {
			for range testRebalanceTimeout / time.Second {
				require.ErrorIs(t, c.sendHeartbeat(), expected)
				time.Sleep(time.Second)
			}
			require.ErrorIs(t, c.sendHeartbeat(), kerr.UnknownMemberID)
		}
		sendHeartbeats(first, kerr.RebalanceInProgress)
		require.NoError(t, finishJoin())
		sendHeartbeats(second, nil) // The new leader sends no assignment.
	})
}

func TestAbandonedJoinLeavesNoMember(t *testing.T) {
	runWithMember(t, func(t *testing.T, _ *fakeCluster, first *consumer) {
		ctx, cancel := context.WithCancel(t.Context())
		finishJoin := newConsumer(t, first.service).startJoin(ctx)
		cancel()
		require.Error(t, finishJoin())
		request := &kmsg.DescribeGroupsRequest{Groups: []string{testGroup}}
		require.Len(t, first.service.DescribeGroups(t.Context(), first.getClient(), request).Groups[0].Members, 1)
	})
}

func TestStaticMemberRestartsWithoutRebalance(t *testing.T) {
	runWithMember(t, func(t *testing.T, cluster *fakeCluster, first *consumer) {
		original := newConsumer(t, first.service)
		restarted := newConsumer(t, first.service)
		original.instanceID = new("pod-1")
		restarted.instanceID = original.instanceID
		addMember(t, original, first)
		require.NoError(t, restarted.sendJoin())
		assignment, err := restarted.sendSync()
		require.NoError(t, err)
		require.Equal(t, original.memberID, assignment)
		require.NoError(t, first.sendHeartbeat())
		original.service = cluster.startService()
		require.ErrorIs(t, original.commitOffset(1), kerr.FencedInstanceID)
	})
}

// librdkafka clears its member ID at its session timeout, and then sends the commits that have waited for a coordinator.
func TestStaticMemberWithoutAMemberIDIsNotFenced(t *testing.T) {
	runWithMember(t, func(t *testing.T, _ *fakeCluster, first *consumer) {
		static := newConsumer(t, first.service)
		static.instanceID = new("pod-1")
		addMember(t, static, first)
		static.memberID = ""
		require.ErrorIs(t, static.commitOffset(1), kerr.UnknownMemberID)
		require.NoError(t, static.sendJoin())
	})
}

func TestNewCoordinatorKeepsMembersAndOffsets(t *testing.T) {
	runWithMember(t, func(t *testing.T, cluster *fakeCluster, first *consumer) {
		require.NoError(t, first.commitOffset(5))
		first.service.Close()
		require.ErrorIs(t, first.sendHeartbeat(), kerr.NotCoordinator)
		first.service = cluster.startService()
		require.NoError(t, first.sendHeartbeat())
		first.requireOffset(5)
		time.Sleep(testSessionTimeout + time.Second)
		require.ErrorIs(t, first.sendHeartbeat(), kerr.UnknownMemberID)
	})
}

func TestCommitOfFrozenCoordinatorCannotOverwriteLaterGeneration(t *testing.T) {
	t.Run("before it has the token", func(t *testing.T) { testFrozenCommit(t, false) })
	t.Run("with the token", func(t *testing.T) { testFrozenCommit(t, true) })
}

func testFrozenCommit(t *testing.T, hasToken bool) {
	runWithMember(t, func(t *testing.T, cluster *fakeCluster, first *consumer) {
		require.NoError(t, first.commitOffset(5))
		successor := newConsumer(t, cluster.startService())
		// The coordinator stops after it has checked the generation, and another one replaces the member.
		replaceMember := func() {
			leaving := *first
			leaving.service = successor.service
			require.NoError(t, leaving.sendLeave())
			addMember(t, successor)
			require.NoError(t, successor.commitOffset(20))
		}
		cluster.beforeWrite = replaceMember
		if hasToken {
			cluster.beforeWrite = func() { cluster.beforeWrite = replaceMember }
		}
		require.ErrorIs(t, first.commitOffset(10), kerr.UnknownMemberID)
		successor.requireOffset(20)
	})
}

func TestDeposedCoordinatorHandsOutNoAssignment(t *testing.T) {
	runWithMember(t, func(t *testing.T, cluster *fakeCluster, first *consumer) {
		require.NoError(t, first.sendJoin())
		leaving := *first
		leaving.service = cluster.startService()
		cluster.beforeWrite = func() { require.NoError(t, leaving.sendLeave()) }
		_, err := first.sendSync(first)
		require.ErrorIs(t, err, kerr.NotCoordinator)
		require.ErrorIs(t, first.sendHeartbeat(), kerr.UnknownMemberID)
	})
}

func TestUnreachableCursorIsNotReportedAsAbsent(t *testing.T) {
	runWithMember(t, func(t *testing.T, cluster *fakeCluster, first *consumer) {
		first.requireOffset(noOffset)
		cluster.cursorErr = context.DeadlineExceeded
		_, err := first.fetchOffset()
		require.ErrorIs(t, err, kerr.CoordinatorLoadInProgress)
	})
}

func newLargeConsumer(t *testing.T, service *Service, index int) *consumer {
	large := newConsumer(t, service)
	large.userData = make([]byte, 10<<10)
	_, _ = rand.Read(large.userData)
	shared := service.selectCoordinator(testGroup)
	for suffix := 0; large.group == testGroup || service.selectCoordinator(large.group) != shared; suffix++ {
		large.group = fmt.Sprintf("large-%d-%d", index, suffix)
	}
	return large
}

func TestCompactionBoundsTheLogAndKeepsEveryGroup(t *testing.T) {
	runWithMember(t, func(t *testing.T, cluster *fakeCluster, first *consumer) {
		idle := newLargeConsumer(t, first.service, -1)
		addMember(t, idle)
		for index := range 100 {
			temporary := newLargeConsumer(t, first.service, index)
			addMember(t, temporary)
			require.NoError(t, temporary.sendLeave())
			listed := cluster.startService().selectCoordinator(testGroup)
			require.NoError(t, listed.runLocked(func() error { return nil }))
			require.Len(t, listed.groups, 2)
		}
		require.Less(t, len(cluster.records[cluster.firstOffset:]), len(cluster.records)/5)
		idle.service = cluster.startService()
		require.NoError(t, idle.sendHeartbeat())
	})
}

func TestMemoryLimitRefusesOnlyGrowth(t *testing.T) {
	runWithMember(t, func(t *testing.T, _ *fakeCluster, first *consumer) {
		var admitted *consumer
		for index := range 5 {
			admitted = newLargeConsumer(t, first.service, index)
			addMember(t, admitted)
		}
		refused := newLargeConsumer(t, first.service, 5)
		require.ErrorIs(t, refused.sendJoin(), kerr.GroupMaxSizeReached)
		addMember(t, admitted)
		require.NoError(t, admitted.sendLeave())
		addMember(t, refused)
	})
}

func TestGroupNeedsRightsOnItsTopics(t *testing.T) {
	runWithMember(t, func(t *testing.T, _ *fakeCluster, first *consumer) {
		other := *first
		other.rights.prefix = "orders"
		other.topic = "orders"
		require.ErrorIs(t, other.sendHeartbeat(), kerr.GroupAuthorizationFailed)
		require.ErrorIs(t, other.sendLeave(), kerr.GroupAuthorizationFailed)
		require.ErrorIs(t, other.sendJoin(), kerr.GroupAuthorizationFailed)
		require.Empty(t, other.service.ListGroups(t.Context(), other.getClient(), &kmsg.ListGroupsRequest{}).Groups)
		other.group = "another"
		other.topic = testTopic
		require.ErrorIs(t, other.commitOffset(1), kerr.TopicAuthorizationFailed)
		_, err := other.fetchOffset()
		require.ErrorIs(t, err, kerr.TopicAuthorizationFailed)

		revoked := newConsumer(t, first.service)
		finishJoin := revoked.startJoin(t.Context())
		revoked.rights.revocationErr = errors.New("revoked")
		require.NoError(t, first.sendJoin())
		require.ErrorIs(t, finishJoin(), kerr.GroupAuthorizationFailed)
	})
}

func TestDeletionNeedsAnUnusedGroup(t *testing.T) {
	runWithMember(t, func(t *testing.T, _ *fakeCluster, first *consumer) {
		deleteGroup := func() error {
			request := &kmsg.DeleteGroupsRequest{Groups: []string{testGroup}}
			return kerr.ErrorForCode(first.service.DeleteGroups(t.Context(), first.getClient(),
				request).Groups[0].ErrorCode)
		}
		deleteOffset := func() error {
			partitions := make([]kmsg.OffsetDeleteRequestTopicPartition, 1)
			topic := kmsg.OffsetDeleteRequestTopic{Topic: testTopic, Partitions: partitions}
			request := &kmsg.OffsetDeleteRequest{Group: testGroup, Topics: []kmsg.OffsetDeleteRequestTopic{topic}}
			response := first.service.OffsetDelete(t.Context(), first.getClient(), request)
			return kerr.ErrorForCode(response.Topics[0].Partitions[0].ErrorCode)
		}
		require.NoError(t, first.commitOffset(5))
		require.ErrorIs(t, deleteGroup(), kerr.NonEmptyGroup)
		require.ErrorIs(t, deleteOffset(), kerr.GroupSubscribedToTopic)
		require.NoError(t, first.sendLeave())
		first.requireOffset(5)
		require.NoError(t, deleteOffset())
		first.requireOffset(noOffset)
		require.NoError(t, newConsumer(t, first.service).commitOffset(7))
		require.NoError(t, deleteGroup())
		first.requireOffset(noOffset)
		require.ErrorIs(t, deleteGroup(), kerr.GroupIDNotFound)
	})
}
