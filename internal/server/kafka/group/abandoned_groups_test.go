package group

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/saltmarsh/weir/internal/control/catalog"
)

func TestGroupsOfDeletedTopicsAreHiddenAndYieldTheirRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newFakeCluster(t)
		member := newConsumer(t, cluster.startService())
		service, existingTopic := member.service, ""
		service.config.ListPartitions = func(topic string) []*catalog.Log {
			return map[string][]*catalog.Log{existingTopic: {{Name: existingTopic}}}[topic]
		}
		// Their sum is several times the limit.
		for index := range 2000 {
			name := fmt.Sprint("job-", index)
			if service.selectCoordinator(name) == service.coordinators[0] { // The fake has one log.
				member.group, member.topic, existingTopic = name, name, name
				require.NoError(t, member.commitOffset(5), "group=%s", name)
			}
		}
		requireState := func(expected phase, expectedCount int) {
			listed := map[string]bool{}
			for _, g := range service.ListGroups(t.Context(), member.getClient(), &kmsg.ListGroupsRequest{}).Groups {
				listed[g.Group] = true
			}
			require.Len(t, listed, expectedCount)
			described := service.DescribeGroups(t.Context(), member.getClient(), &kmsg.DescribeGroupsRequest{Groups: []string{member.group}})
			require.Equal(t, string(expected), described.Groups[0].State)
		}
		requireState(phaseEmpty, 1)
		existingTopic = ""
		requireState(phaseDead, 0)
		existingTopic = member.topic // An undelete.
		requireState(phaseEmpty, 1)
	})
}
