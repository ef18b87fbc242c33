package virtual

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/app/config"
	"github.com/saltmarsh/weir/internal/core/budget"
)

func TestReplicaLimitFollowsTheMemoryLimit(t *testing.T) {
	const memoryLimit = 128 * config.MiB
	configure := func(settings *config.Node) {
		settings.MemoryLimit = memoryLimit
		settings.MaxAppendBytes = 256 * config.KiB
	}
	Run(t, Options{NodeCount: 3, Configure: configure}, func(t *testing.T, c *Cluster) {
		var names []string
		for index := range int(memoryLimit)/budget.BytesPerReplica - 1 {
			names = append(names, fmt.Sprint("log-", index))
		}
		c.CreateLogs(1, "a", "b", "c")
		time.Sleep(time.Minute) // Balancing gives each node one of them.
		c.CreateLogs(3, names...)
		createLog := func(ctx context.Context) error {
			_, err := c.Admin().CreateLogs(ctx, &weirv1.CreateLogsRequest{Names: []string{"excess"}, IfAbsent: true})
			return err
		}
		require.ErrorContains(t, createLog(t.Context()), "allows 2730 replicas on it, not 2731")

		source := c.FindLeader("a")
		move := &weirv1.MoveReplicaRequest{Log: "a", FromNode: source.Name, ToNode: c.ListOthers(source)[0].Name}
		_, err := c.Admin().MoveReplica(t.Context(), move)
		require.ErrorContains(t, err, "--memory-limit")
		_, err = c.Admin().UpdateLog(t.Context(), &weirv1.UpdateLogRequest{Name: "a", ReplicaCount: new(uint32(3))})
		require.ErrorContains(t, err, "--memory-limit")

		for _, node := range c.Nodes {
			node.Stop()
			node.Settings.MemoryLimit = 2 * memoryLimit
			node.Start()
		}
		c.WaitUntil("the higher limit is recorded", createLog)
	})
}
