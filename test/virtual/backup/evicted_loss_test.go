package backup

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/app/config"
	"github.com/saltmarsh/weir/internal/storage/objectstore/storetest"
	"github.com/saltmarsh/weir/test/virtual"
)

func TestOriginalThatIsStoppedForAWindowKeepsItsEvictedRecords(t *testing.T) {
	runWithEviction(t, virtual.Options{}, 0, func(t *testing.T, c *virtual.Cluster) {
		copied, expected := startCopy(t, c)
		for _, node := range c.Nodes {
			node.Stop()
		}
		collectAfter(copied, 2*config.DefaultRestoreWindow)
		copied.Destroy()
		for _, node := range c.Nodes {
			node.Start()
		}
		time.Sleep(maxLoss)
		appendValues(t, c, "log", 0, 1, 100)
		require.Equal(t, expected, readRecords(t, c, "log")[:len(expected)])
	})
}

func TestReplacedReplicaChecksItsObjectsWhenItReturns(t *testing.T) {
	runWithEviction(t, virtual.Options{NodeCount: 4}, keepAllBytes, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(3, "log")
		appendHistory(t, c, "log", 4)
		expected := readRecords(t, c, "log")
		damageSegmentObject(t, c, "log", 1)
		// This keeps the audit from replacing the object.
		c.ObjectStore.SetFault(rejectSegmentWrites)
		replicas := c.ListReplicas(describeLog(t, c, "log"))
		for index, node := range replicas {
			node.Stop()
			c.WaitUntil("the replica is replaced", func(context.Context) error {
				if current := c.ListReplicas(describeLog(t, c, "log")); slices.Contains(current, node) {
					return fmt.Errorf("node=%s is among %d replicas", node.Name, len(current))
				}
				return nil
			})
			if index == len(replicas)-1 {
				c.ObjectStore.SetFault(storetest.Forward)
			}
			node.Start()
			time.Sleep(3 * maxLoss)
		}
		requireQueries(t, c, "log", expected)
	})
}
