package virtual

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/test/virtual/disk"
	"github.com/saltmarsh/weir/test/virtual/network"
)

func TestEmptyNodeJoinsThroughANameWhoseFirstAddressIsItsOwn(t *testing.T) {
	Run(t, Options{}, func(t *testing.T, c *Cluster) {
		c.CreateLogs(3, testLog)
		c.Network.SetAlias("weir.test", ListNames(c.Nodes...)...)
		node := c.Nodes[0]
		node.Kill()
		node.Disk = disk.New()
		node.Settings.Join = []string{"weir.test:7400"}
		// The delay keeps the node from joining before the call.
		c.Network.SetLinks([]string{node.Name}, ListNames(c.Nodes[1:]...), network.Conditions{Delay: 100 * time.Millisecond})
		node.Start()
		time.Sleep(20 * time.Millisecond)
		admin := weirv1.NewAdminServiceClient(node.Connect(OperatorHost))
		_, err := admin.InitCluster(t.Context(), &weirv1.InitClusterRequest{})
		require.ErrorContains(t, err, "which this node will join")
		c.Network.Heal()
		c.WaitUntilHealthy()
		c.VerifyReplicas()
	})
}
