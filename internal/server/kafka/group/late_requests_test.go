package group

import (
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
)

func TestLateAdministrativeRequestChangesNoOffset(t *testing.T) {
	runWithMember(t, func(t *testing.T, _ *fakeCluster, first *consumer) {
		first.isLate = true
		require.NoError(t, first.commitOffset(5))
		require.NoError(t, first.sendLeave())
		late := newConsumer(t, first.service)
		late.isLate = true
		require.ErrorIs(t, late.deleteGroup(), kerr.CoordinatorLoadInProgress)
		require.ErrorIs(t, late.deleteOffset(), kerr.CoordinatorLoadInProgress)
		require.ErrorIs(t, late.commitOffset(1), kerr.CoordinatorLoadInProgress)
		first.requireOffset(5)
	})
}

func TestLateRemovalOfAnInstanceKeepsItsMember(t *testing.T) {
	runWithMember(t, func(t *testing.T, _ *fakeCluster, first *consumer) {
		static := newConsumer(t, first.service)
		static.instanceID = new("instance")
		addMember(t, static, first)
		first.isLate = true
		response := first.service.LeaveGroup(t.Context(), first.getClient(), &kmsg.LeaveGroupRequest{
			Version: 3, Group: testGroup, Members: []kmsg.LeaveGroupRequestMember{{InstanceID: static.instanceID}},
		})
		require.Equal(t, kerr.CoordinatorLoadInProgress.Code, response.ErrorCode)
		require.NoError(t, static.sendHeartbeat())
	})
}
