package fetcher

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/test/knownbug"
)

func TestFillUsesASourceThatLacksTheEndOfTheRange(t *testing.T) {
	runCluster(t, 3, useSegmentPieces, func(t *testing.T, c *testCluster) {
		h := newHistory(testLog, 1, 200, 1000)
		complete, lagging, receiver := c.nodes[0], c.nodes[1], c.nodes[2]
		complete.applyEntries(h, len(h.entries))
		lagging.applyEntries(h, len(h.entries)/2)
		receiver.installTail(testLog, complete)
		c.suspected.Store(complete.id, true)
		receiver.isDeferred.Store(false)
		time.Sleep(time.Minute)
		receivedBytes := receiver.Stats().ReceivedBytes
		knownbug.ExpectFailure(t, "range-end", func(t require.TestingT) { require.Positive(t, receivedBytes) })
		c.suspected.Clear()
		receiver.requireHistory(h)
	})
}
