package virtual

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
)

// historyWriter changes testLog through its leader.
type historyWriter func(t *testing.T, leader *Node)

func createRecordWriter(value string, recordCount int) historyWriter {
	return func(t *testing.T, leader *Node) {
		for range recordCount {
			request := &weirv1.AppendRequest{Log: testLog, Records: []*weirv1.Record{{Value: []byte(value)}}}
			_, err := leader.Logs.Append(t.Context(), request)
			require.NoError(t, err)
		}
	}
}

func createCursorWriter(name string) historyWriter {
	return func(t *testing.T, leader *Node) {
		_, err := leader.Logs.SetCursor(t.Context(), &weirv1.SetCursorRequest{Log: testLog, Name: name})
		require.NoError(t, err)
	}
}

// writeHistory starts nodes, and writes through them.
func writeHistory(t *testing.T, c *Cluster, nodes []*Node, write historyWriter) {
	for _, node := range nodes {
		node.Start()
	}
	write(t, c.FindLeader(testLog))
	time.Sleep(time.Second)
}

// plantDivergence is plantHistories with records of the values "first" and "second".
func plantDivergence(t *testing.T, c *Cluster, firstCount, secondCount int) (stopped []*Node) {
	return plantHistories(t, c, createRecordWriter("first", firstCount), createRecordWriter("second", secondCount))
}

// plantHistories gives testLog two histories by a block-level rollback of the one node that both majorities share. It
// returns with the majority of second running, and the other nodes, which hold first, stopped.
func plantHistories(t *testing.T, c *Cluster, first, second historyWriter) (stopped []*Node) {
	c.CreateLogs(len(c.Nodes), testLog, "intact")
	for _, node := range c.Nodes {
		node.Stop()
	}
	middle := len(c.Nodes) / 2
	image := c.Nodes[middle].Disk.Clone()
	writeHistory(t, c, c.Nodes[middle:], first)
	for _, node := range c.Nodes[middle:] {
		node.Stop()
	}
	c.Nodes[middle].Disk = image
	writeHistory(t, c, c.Nodes[:middle+1], second)
	// The rolled-back WAL passes the position that the stopped nodes have witnessed.
	for range 200 {
		_, err := c.Client.Append(t.Context(), "intact", client.Record{Value: make([]byte, 4096)})
		require.NoError(t, err)
	}
	return c.Nodes[middle+1:]
}

func requireOnlyTestLogDiverged(t *testing.T, c *Cluster) {
	t.Helper()
	status, err := c.Admin().GetStatus(t.Context(), &weirv1.GetStatusRequest{})
	require.NoError(t, err)
	require.Equal(t, "unavailable", status.Health)
	index := slices.IndexFunc(status.Problems, func(problem *weirv1.Problem) bool { return problem.Cause == "diverged" })
	require.GreaterOrEqual(t, index, 0, "problems=%v", status.Problems)
	require.Equal(t, []string{testLog}, status.Problems[index].Logs)

	_, err = c.Client.Append(t.Context(), testLog, client.Record{Value: []byte("refused")})
	require.Error(t, err)
	_, err = c.Client.Read(t.Context(), testLog, client.Position{}, 0)
	require.Error(t, err)
	_, err = c.Client.Append(t.Context(), "intact", client.Record{Value: []byte("accepted")})
	require.NoError(t, err)
}

func TestDivergedLogStopsWithinAMinute(t *testing.T) {
	for _, nodeCount := range []int{3, 5} {
		for _, recordCounts := range [][2]int{{5, 5}, {9, 5}, {5, 9}} {
			t.Run(fmt.Sprintf("%d replicas with %v records", nodeCount, recordCounts), func(t *testing.T) {
				t.Parallel()
				Run(t, Options{NodeCount: nodeCount}, func(t *testing.T, c *Cluster) {
					minority := plantDivergence(t, c, recordCounts[0], recordCounts[1])
					for _, node := range minority {
						node.Start()
					}
					time.Sleep(30 * time.Second)
					requireOnlyTestLogDiverged(t, c)

					// The majority agrees within itself, and must remember the other history.
					for _, node := range c.Nodes {
						node.LosePower()
					}
					for _, node := range c.ListOthers(minority...) {
						node.Start()
					}
					c.FindLeader("intact")
					requireOnlyTestLogDiverged(t, c)
				})
			})
		}
	}
}

func TestLogWithDivergedCursorsStopsWithinAMinute(t *testing.T) {
	t.Parallel()
	Run(t, Options{NodeCount: 3}, func(t *testing.T, c *Cluster) {
		for _, node := range plantHistories(t, c, createCursorWriter("first"), createCursorWriter("second")) {
			node.Start()
		}
		time.Sleep(30 * time.Second)
		requireOnlyTestLogDiverged(t, c)
	})
}
