package group

import (
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/saltmarsh/weir/internal/control/catalog"
)

// runWithDeletion runs test with each request that deletes the offset 5 of an empty group.
func runWithDeletion(t *testing.T, test func(t *testing.T, cluster *fakeCluster, first *consumer, deleteOffset func() error)) {
	deletions := map[string]func(*consumer) error{"DeleteGroups": (*consumer).deleteGroup, "OffsetDelete": (*consumer).deleteOffset}
	for name, deleteOffset := range deletions {
		t.Run(name, func(t *testing.T) {
			runWithMember(t, func(t *testing.T, cluster *fakeCluster, first *consumer) {
				require.NoError(t, first.commitOffset(5))
				require.NoError(t, first.sendLeave())
				test(t, cluster, first, func() error { return deleteOffset(first) })
			})
		})
	}
}

// runAfterWrites calls action before the write that follows writeCount more.
func (c *fakeCluster) runAfterWrites(writeCount int, action func()) {
	c.beforeWrite = action
	if writeCount > 0 {
		c.beforeWrite = func() { c.runAfterWrites(writeCount-1, action) }
	}
}

// interruptDeletion makes the partition unavailable from the decision of deleteOffset until its response.
func interruptDeletion(t *testing.T, cluster *fakeCluster, service *Service, deleteOffset func() error) {
	cluster.beforeWrite = func() {
		service.config.Logs = partlyAvailableLogs{Logs: cluster, unavailableLog: testTopic + "-0"}
	}
	require.ErrorIs(t, deleteOffset(), kerr.CoordinatorLoadInProgress)
	service.config.Logs = cluster
}

// setCursor bypasses the coordinator, as the native API does.
func (c *fakeCluster) setCursor(offset uint64) {
	const key = testTopic + "-0/" + testGroup
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.tokens[key]++
	c.cursors[key] = &offset
}

func TestUnfinishedDeletionKeepsALaterCursor(t *testing.T) {
	runWithDeletion(t, func(t *testing.T, cluster *fakeCluster, first *consumer, deleteOffset func() error) {
		interruptDeletion(t, cluster, first.service, deleteOffset)
		cluster.setCursor(12)
		newConsumer(t, cluster.startService()).requireOffset(12)
		require.NoError(t, deleteOffset())
		first.requireOffset(noOffset)
	})
}

func TestUnfinishedDeletionKeepsACursorThatIsSetToTheSameOffset(t *testing.T) {
	runWithDeletion(t, func(t *testing.T, cluster *fakeCluster, first *consumer, deleteOffset func() error) {
		interruptDeletion(t, cluster, first.service, deleteOffset)
		cluster.setCursor(5)
		first.requireOffset(5)
	})
}

func TestDeletionKeepsACursorThatIsSetBeforeAnyOfItsWrites(t *testing.T) {
	for writeCount := range 3 {
		runWithDeletion(t, func(t *testing.T, cluster *fakeCluster, first *consumer, deleteOffset func() error) {
			cluster.runAfterWrites(writeCount, func() { cluster.setCursor(12) })
			require.NoError(t, deleteOffset())
			first.requireOffset(12)
		})
	}
}

func TestDeletionInAnUnavailablePartitionDecidesNothing(t *testing.T) {
	runWithDeletion(t, func(t *testing.T, cluster *fakeCluster, first *consumer, deleteOffset func() error) {
		first.service.config.Logs = partlyAvailableLogs{Logs: cluster, unavailableLog: testTopic + "-0"}
		require.ErrorIs(t, deleteOffset(), kerr.CoordinatorLoadInProgress)
		first.service.config.Logs = cluster
		first.requireOffset(5)
	})
}

// The writes of a deletion are its decision, the request for a fencing token, the cursor's deletion and its end.
func TestJoinCannotInterruptADeletion(t *testing.T) {
	for _, writeCount := range []int{1, 2} {
		for _, isCoordinatorChanged := range []bool{false, true} {
			runWithDeletion(t, func(t *testing.T, cluster *fakeCluster, first *consumer, deleteOffset func() error) {
				joining := newConsumer(t, first.service)
				if isCoordinatorChanged {
					joining.service = cluster.startService()
				}
				cluster.runAfterWrites(writeCount, func() {
					addMember(t, joining)
					joining.requireOffset(noOffset)
					require.NoError(t, joining.commitOffset(7))
				})
				require.NoError(t, deleteOffset())
				joining.requireOffset(7)
			})
		}
	}
}

func TestDeletionIsAtomicAcrossAChangeOfCoordinator(t *testing.T) {
	for _, isCommitFirst := range []bool{false, true} {
		runWithDeletion(t, func(t *testing.T, cluster *fakeCluster, first *consumer, deleteOffset func() error) {
			interruptDeletion(t, cluster, first.service, deleteOffset)
			successor := newConsumer(t, cluster.startService())
			addMember(t, successor)
			if isCommitFirst {
				require.ErrorIs(t, successor.commitOffset(7), kerr.CoordinatorLoadInProgress)
			} else {
				successor.requireOffset(noOffset)
			}
			require.NoError(t, successor.commitOffset(7))
			successor.requireOffset(7)
		})
	}
}

func TestDeletionThatWasNotStoredKeepsTheOffset(t *testing.T) {
	runWithDeletion(t, func(t *testing.T, cluster *fakeCluster, _ *consumer, deleteOffset func() error) {
		successor := newConsumer(t, cluster.startService())
		cluster.beforeWrite = func() { addMember(t, successor) }
		require.ErrorIs(t, deleteOffset(), kerr.NotCoordinator)
		require.ErrorIs(t, successor.deleteGroup(), kerr.NonEmptyGroup)
		successor.requireOffset(5)
	})
}

func joinWithOtherRights(t *testing.T, service *Service) error {
	other := newConsumer(t, service)
	other.topic = "orders"
	other.rights.prefix = other.topic
	return other.sendJoin()
}

func TestGroupNeedsNoRightOnADeletedTopic(t *testing.T) {
	runWithMember(t, func(t *testing.T, _ *fakeCluster, first *consumer) {
		require.NoError(t, first.commitOffset(5))
		require.NoError(t, first.sendLeave())
		require.ErrorIs(t, joinWithOtherRights(t, first.service), kerr.GroupAuthorizationFailed)
		first.service.config.ListPartitions = func(string) []*catalog.Log { return nil }
		require.NoError(t, joinWithOtherRights(t, first.service))
	})
}

func TestGroupNeedsNoRightOnATopicWhoseOffsetsWereDeleted(t *testing.T) {
	runWithDeletion(t, func(t *testing.T, _ *fakeCluster, first *consumer, deleteOffset func() error) {
		require.NoError(t, deleteOffset())
		require.NoError(t, joinWithOtherRights(t, first.service))
	})
}

func TestMemberNeedsTheReadRight(t *testing.T) {
	runWithMember(t, func(t *testing.T, _ *fakeCluster, first *consumer) {
		joining := newConsumer(t, first.service)
		joining.topic = "orders"
		for _, joining.rights.unreadablePrefix = range []string{joining.topic, testTopic} {
			require.ErrorIs(t, joining.sendJoin(), kerr.GroupAuthorizationFailed)
		}
	})
}
