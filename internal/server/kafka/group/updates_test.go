package group

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

// One commit for each store would take three times the session timeout.
func TestGroupsThatStartTogetherShareTheirCommits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newFakeCluster(t)
		cluster.commitDuration = 300 * time.Millisecond
		service := cluster.startService()
		service.config.MaxAppendBytes = 64 << 10
		service.config.LimitBytes = 64 << 20
		var members []*consumer
		var finishes []func() error
		for index := 0; len(members) < 100; index++ {
			member := newConsumer(t, service)
			member.group = fmt.Sprint("shard-", index)
			// The fake has one log.
			if service.selectCoordinator(member.group) == service.coordinators[0] {
				members = append(members, member)
				finishes = append(finishes, member.startJoin(t.Context()))
			}
		}
		var starts errgroup.Group
		for index, member := range members {
			starts.Go(func() error {
				if err := finishes[index](); err != nil {
					return err
				}
				_, err := member.sendSync(member)
				return err
			})
		}
		require.NoError(t, starts.Wait())
		cluster.replaceCoordinator(members...)
		for _, member := range members {
			assignment, err := member.sendSync()
			require.NoError(t, err)
			require.Equal(t, member.memberID, assignment)
		}
	})
}
