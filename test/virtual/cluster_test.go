package virtual

import (
	"context"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/internal/app/loadgen"
	"github.com/saltmarsh/weir/test/virtual/disk"
	"github.com/saltmarsh/weir/test/virtual/network"
)

const testLog = "payments"

func TestLoadSurvivesEachEndOfALeader(t *testing.T) {
	for name, endLeader := range map[string]func(*Node){
		"kill":       (*Node).Kill,
		"power loss": (*Node).LosePower,
		"stop":       (*Node).Stop,
		"terminate":  (*Node).Terminate,
		"power loss before a write": func(n *Node) {
			n.LosePowerBeforeWrite(5)
			time.Sleep(time.Second)
		},
		"freeze": func(n *Node) {
			n.SetFrozen(true)
			time.Sleep(3 * time.Second)
			n.Stop()
		},
		"empty disk": func(n *Node) {
			n.Kill()
			n.Disk = disk.New()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			Run(t, Options{}, func(t *testing.T, c *Cluster) {
				load := loadgen.Config{Logs: 4, Rate: 50, Duration: 8 * time.Second, RecordBytes: 100, Verify: true}
				waitForResult := c.StartLoad(load)
				time.Sleep(time.Second)
				leader := c.FindLeader(load.FormatLogName(0))
				endLeader(leader)
				require.False(t, leader.IsRunning())
				require.NoError(t, leader.ExitError())
				require.NotSame(t, leader, c.FindLeader(load.FormatLogName(0)))
				leader.Start()
				result := waitForResult()
				require.EqualValues(t, 400, result.Acknowledged, result.FirstError)
				require.Len(t, result.Groups, load.Logs)
				c.WaitUntilHealthy()
				c.VerifyReplicas()
			})
		})
	}
}

func TestLatencyIsTheSumOfNetworkAndDiskDelays(t *testing.T) {
	Run(t, Options{}, func(t *testing.T, c *Cluster) {
		for _, node := range c.Nodes {
			node.Disk.SetSpeed(disk.Speed{SyncLatency: 5 * time.Millisecond})
			c.Network.SetInterface(node.Name, network.Conditions{Delay: 10 * time.Millisecond}, network.Conditions{})
		}
		result := c.StartLoad(loadgen.Config{Logs: 1, Rate: 20, Duration: 3 * time.Second, RecordBytes: 100})()
		// The leader sends to a follower and to the client, and the follower syncs and sends to the leader.
		require.InDelta(t, 3*10+5, result.P50Ms, 2)
	})
}

func TestVirtualTimeAdvancesOnSaturatedDisks(t *testing.T) {
	Run(t, Options{}, func(t *testing.T, c *Cluster) {
		for _, node := range c.Nodes {
			node.Disk.SetSpeed(disk.Speed{SyncLatency: 20 * time.Millisecond, BytesPerSecond: 5 << 20})
		}
		load := loadgen.Config{Logs: 8, Rate: 200, Duration: 5 * time.Second, RecordBytes: 50_000, Verify: true}
		result := c.StartLoad(load)()
		require.Positive(t, result.Acknowledged)
		require.Positive(t, result.CountMissed(), "10 MB/s passed disks of 5 MiB/s")
	})
}

func TestEveryNodeServesHTTP(t *testing.T) {
	Run(t, Options{}, func(t *testing.T, c *Cluster) {
		c.CreateLogs(3, testLog)
		httpClient := c.NewHTTPClient(ClientHost)
		for _, node := range c.Nodes {
			url := "http://" + node.Settings.HTTPAddress + "/v1/logs/" + testLog + "/records"
			request := strings.NewReader(`{"records":[{"value":"YQ=="}]}`)
			response, err := httpClient.Post(url, "application/json", request)
			require.NoError(t, err)
			body, err := io.ReadAll(response.Body)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			require.Equal(t, http.StatusOK, response.StatusCode, string(body))
		}
		page, err := c.Client.Read(context.Background(), testLog, client.Position{}, 0)
		require.NoError(t, err)
		require.Len(t, page.Records, len(c.Nodes))
	})
}
