package paths

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/test/virtual"
	"github.com/saltmarsh/weir/test/virtual/network"
)

func TestLargeAppendCommitsOverTheSlowLinkOfANeededFollower(t *testing.T) {
	const valueBytes, linkBytesPerSecond = 400 << 10, 50 << 10
	virtual.Run(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(3, testLog)
		leader := c.FindLeader(testLog)
		followers := c.ListOthers(leader)
		followers[0].Kill()
		setLinks(c, leader, followers[1], network.Conditions{BytesPerSecond: linkBytesPerSecond})
		publisher := c.NewClient(virtual.ClientHost, client.WithAppendTimeout(5*valueBytes/linkBytesPerSecond*time.Second))
		_, err := publisher.Append(t.Context(), testLog, client.Record{Value: make([]byte, valueBytes)})
		require.NoError(t, err)
	})
}
