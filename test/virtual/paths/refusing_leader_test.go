package paths

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/test/virtual"
	"github.com/saltmarsh/weir/test/virtual/network"
)

// Each node refuses in turn, among them the catalog's leader. Above 16 nodes, the controller's calls take relays.
func TestNewClientReachesALeaderThatRefusesNewConnections(t *testing.T) {
	for _, options := range []virtual.Options{{NodeCount: 3, IsSecure: true}, {NodeCount: 18}} {
		t.Run(fmt.Sprint(options.NodeCount), func(t *testing.T) {
			t.Parallel()
			virtual.Run(t, options, func(t *testing.T, c *virtual.Cluster) {
				var logs []string
				for index := range c.Nodes {
					logs = append(logs, fmt.Sprint("log", index))
				}
				c.CreateLogs(3, logs...)
				time.Sleep(35 * time.Second) // The nodes close their unused connections.
				for _, log := range logs {
					leader := c.FindLeader(log)
					c.Network.SetInterface(leader.Name, network.Conditions{}, network.Conditions{IsRefusing: true})
					publisher := c.NewClient("publisher")
					value := make([]byte, 100_000)
					_, err := publisher.Append(t.Context(), log, client.Record{Value: value})
					require.NoError(t, err, leader.Name)
					page, err := publisher.Read(t.Context(), log, client.Position{}, 0)
					require.NoError(t, err, leader.Name)
					require.Len(t, page.Records, 1)
					require.Equal(t, value, page.Records[0].Value)
					c.Network.Heal()
				}
			})
		})
	}
}
