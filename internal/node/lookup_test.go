package node

import (
	"context"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/core/checkpoint"
	"github.com/saltmarsh/weir/internal/core/replica"
	"github.com/saltmarsh/weir/internal/node/reader"
)

// Each append holds two records, and the key matches in several pages of the tail and in the store.
func TestLookupKeyPagesThroughTheUnappliedEntries(t *testing.T) {
	const appliedCount, recordCount = 20, 20 + 8*reader.LookupPageEntries
	c := startTestCluster(t)
	leaderID := c.appendRecords(0, appliedCount, 10)
	c.checkHashes(leaderID)
	for _, n := range c.nodes {
		require.NoError(t, n.SetFaults(Faults{ApplyBytesPerSecond: new(uint64(1))}))
	}
	for offset := uint64(appliedCount); offset < recordCount; offset += 2 {
		request := Append{
			Log: testLog, Records: []*weirv1.Record{createRecord(offset, 10), createRecord(offset+1, 10)},
			IdempotencyKey: string(createRecord(offset, 10).Value),
		}
		_, err := c.callLeader(func(ctx context.Context, n *Node) error {
			_, err := n.Append(ctx, request)
			return err
		})
		require.NoError(t, err)
	}
	for _, query := range []struct {
		beforeOffset uint64
		limit        int
	}{{math.MaxUint64, 1}, {math.MaxUint64, recordCount}, {601, 150}, {602, 1000}, {appliedCount, 3}, {0, 1}} {
		var expected, actual []uint64
		for offset := min(query.beforeOffset, recordCount); offset > 0 && len(expected) < query.limit; offset-- {
			if (offset-1)%3 == 1 {
				expected = append(expected, offset-1)
			}
		}
		var err error
		leaderID, err = c.callLeader(func(ctx context.Context, n *Node) error {
			matches, err := n.LookupKey(ctx, testLog, []byte("key-1"), query.beforeOffset, query.limit)
			for _, match := range matches {
				actual = append(actual, match.Offset)
			}
			return err
		})
		require.NoError(t, err)
		require.Equal(t, expected, actual, "query=%+v", query)
	}
	var candidates []checkpoint.CommittedEntry
	require.NoError(t, c.nodes[leaderID].InspectReplica(t.Context(), testLog, false, func(r *replica.Replica) {
		candidates = r.TailByKey([]byte("absent"), math.MaxUint64, recordCount)
	}))
	require.Empty(t, candidates, "the filter spares a lookup the payloads of other keys")
}
