package virtual_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/saltmarsh/weir/internal/app/loadgen"
	"github.com/saltmarsh/weir/test/virtual"
)

func TestLeadersReturnWithin30SecondsOfARestart(t *testing.T) {
	t.Parallel()
	virtual.Run(t, virtual.Options{NodeCount: 3}, func(t *testing.T, c *virtual.Cluster) {
		load := loadgen.Config{Logs: 12, Replicas: 3, Rate: 2, RecordBytes: 100, Duration: time.Second}
		c.StartLoad(load)()
		victim := c.FindLeader(load.FormatLogName(0))
		victim.Kill()
		time.Sleep(time.Second)
		victim.Start()
		time.Sleep(30 * time.Second)
		leaderCounts := map[*virtual.Node]int{}
		for _, leader := range findLeaders(c, &load) {
			leaderCounts[leader]++
		}
		for _, node := range c.Nodes {
			assert.InDelta(t, 4, leaderCounts[node], 1, "leaders of node=%s", node.Name)
		}
	})
}
