package sweep

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/test/virtual"
)

// holdClusterVersion3 lowers the version of a cluster without logs. It rises again once the returned node is started.
func holdClusterVersion3(c *virtual.Cluster) (stopped *virtual.Node) {
	stopped = c.Nodes[len(c.Nodes)-1]
	time.Sleep(checkpointDelay)
	c.LowerClusterVersion(ids.ClusterVersion3)
	for _, node := range c.ListOthers(stopped) {
		node.Start()
	}
	time.Sleep(minorityDuration)
	return stopped
}

// checkConverted fails if node has a segment file whose name lacks the last field, the salt.
func checkConverted(node *virtual.Node) error {
	for _, path := range node.Disk.ListFiles(virtual.DataDirectory) {
		if filepath.Ext(path) == ".seg" && strings.Count(filepath.Base(path), "-") < 6 {
			return fmt.Errorf("node=%s has the unconverted file %s", node.Name, path)
		}
	}
	return nil
}

// runLegacyScenario is runScenario at cluster version 3, which a stopped node keeps from rising.
func runLegacyScenario(t *testing.T, options virtual.Options, test func(*scenario)) {
	virtual.Run(t, options, func(t *testing.T, c *virtual.Cluster) {
		holdClusterVersion3(c)
		c.CreateLogs(3, testLog)
		replicas := c.FindReplicas(testLog)
		test(newScenario(t, c, replicas[0], replicas[1], replicas[2]))
	})
}

// prepareConversion leaves some records of the former format only in the WALs.
func prepareConversion(s *scenario) func() {
	time.Sleep(checkpointDelay)
	s.appendRecords(s.leader, 2)
	require.Error(s.t, checkConverted(s.target))
	return func() {
		s.Nodes[len(s.Nodes)-1].Start()
		s.WaitUntil("the replicas are converted", func(context.Context) error {
			return errors.Join(checkConverted(s.leader), checkConverted(s.target), checkConverted(s.third))
		})
		s.waitForTarget()
	}
}
