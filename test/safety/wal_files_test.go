package safety

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/app/devcluster"
)

// findWALSegment returns the path of the segment of node that holds value.
func findWALSegment(t *testing.T, node *devcluster.Node, value string) string {
	paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "*", "wal", "segment-*"))
	require.NoError(t, err)
	index := slices.IndexFunc(paths, func(path string) bool {
		data, err := os.ReadFile(path)
		return err == nil && bytes.Contains(data, []byte(value))
	})
	require.GreaterOrEqual(t, index, 0, "paths=%v", paths)
	return paths[index]
}

// Two nodes acknowledge the appends. One stays down, and the other loses its newest segment and meets the third.
func TestRemovalOfTheNewestWALSegmentLosesNoAppend(t *testing.T) {
	c := startCluster(t, devcluster.Options{NodeCount: 3})
	intact, damaged, lagging := c.Nodes[0], c.Nodes[1], c.Nodes[2]
	c.createLogs(intact, nil, "a")
	lagging.Stop()
	var expected []string
	for i := range 30 {
		expected = append(expected, fmt.Sprintf("record-%d-%s", i, strings.Repeat("x", 100<<10)))
		_, err := c.appendValue(intact, "a", expected[i], callTimeout)
		require.NoError(t, err)
	}
	intact.Kill()
	require.NoError(t, damaged.Signal(os.Interrupt))
	<-damaged.Exited()
	require.NoError(t, os.Remove(findWALSegment(t, damaged, "record-29-")))

	require.NoError(t, damaged.Start())
	require.NoError(t, lagging.Start())
	for deadline := time.Now().Add(5 * time.Second); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		offset, err := c.appendValue(lagging, "a", "later", time.Second)
		require.Error(t, err, "offset=%d was assigned without the acknowledged records", offset)
	}
	require.NoError(t, intact.Start())
	require.Eventually(t, func() bool {
		_, err := c.appendValue(intact, "a", "later", time.Second)
		return err == nil
	}, callTimeout, 50*time.Millisecond)
	require.True(t, slices.Equal(expected, c.readValues(intact, "a")[:len(expected)]))
}
