package fetcher

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/record"
	"github.com/saltmarsh/weir/internal/storage/query"
	"github.com/saltmarsh/weir/internal/storage/store"
	"github.com/saltmarsh/weir/test/virtual/network"
)

// resolveQuery asks the other nodes for what n lacks.
func (n *testNode) resolveQuery(q query.Query) (query.Answer, error) {
	return query.Resolve(q, func(part query.Query) (query.Answer, error) {
		answer, err := n.engine.RunQuery(n.t.Context(), testLog, part)
		if errors.Is(err, store.ErrNotLocal) {
			return n.RunQuery(n.t.Context(), testLog, part)
		}
		return answer, err
	})
}

func newRead(offset uint64) query.Query {
	return query.Query{Kind: query.Read, From: offset, Until: offset + 1, MaxRecords: 1, MaxBytes: 1}
}

func TestQueriesSpanTheRangesOfThreeNodes(t *testing.T) {
	runCluster(t, 3, nil, func(t *testing.T, c *testCluster) {
		h := newHistory(testLog, 1, 100, 100)
		_, _, receiver := c.splitHistory(h)
		end := uint64(len(h.records))
		resolve := func(q query.Query) query.Answer {
			answer, err := receiver.resolveQuery(q)
			require.NoError(t, err, "%+v", q)
			return answer
		}
		for _, stored := range h.records {
			records := resolve(query.Query{Kind: query.Read, From: stored.Offset, Until: end, MaxRecords: 5, MaxBytes: 1 << 20}).Records
			require.NotEmpty(t, records)
			require.Equal(t, h.records[stored.Offset:][:len(records)], records)

			answer := resolve(query.Query{Kind: query.SeekTime, Until: end, Time: stored.Timestamp})
			require.Equal(t, query.Answer{IsFinal: true, Offset: stored.Offset}, answer)

			firstIndex := slices.IndexFunc(h.records, func(r record.Stored) bool { return r.ProducerTime >= stored.ProducerTime })
			answer = resolve(query.Query{Kind: query.SeekEventTime, Until: end, Time: stored.ProducerTime})
			require.Equal(t, h.records[firstIndex:][:1], answer.Records)

			matches := slices.DeleteFunc(slices.Clone(h.records[:stored.Offset+1]), func(r record.Stored) bool {
				return string(r.Key) != string(stored.Key)
			})
			slices.Reverse(matches)
			lookup := query.Query{Kind: query.LookupKey, Key: stored.Key, Until: stored.Offset + 1, MaxRecords: 100, MaxBytes: 1 << 20}
			require.Equal(t, matches, resolve(lookup).Records)
			lookup.MaxRecords = 3
			require.Equal(t, matches[:min(3, len(matches))], resolve(lookup).Records)
			// A match that does not fit ends the result, although a smaller one in an earlier range would fit.
			lookup.MaxRecords, lookup.MaxBytes = 100, 700
			fittingCount := 0
			for sizeBytes := 0; fittingCount < len(matches); fittingCount++ {
				sizeBytes += matches[fittingCount].EncodedSize()
				if sizeBytes > lookup.MaxBytes {
					break
				}
			}
			require.Equal(t, matches[:fittingCount], resolve(lookup).Records)

			// Every record has expired, and a live key holds the later ones.
			trim := sequencer.TrimSearchFields{Retention: sequencer.Retention{MaxAge: 1}, MaxOffset: stored.Offset, LogTime: time.Hour}
			answer = resolve(query.Query{Kind: query.FindBoundary, Until: end, Trim: trim.Search()})
			require.Equal(t, stored.Offset, answer.Last.Offset)
			require.Equal(t, stored.Offset+1, answer.Next.Offset)
		}
		require.False(t, resolve(query.Query{Kind: query.SeekEventTime, Until: end, Time: math.MaxInt64}).IsFinal)
		require.Empty(t, resolve(query.Query{Kind: query.LookupKey, Key: []byte("absent"), Until: end, MaxRecords: 1, MaxBytes: 1}).Records)
	})
}

func TestQueryFailsWhileItsOnlyHolderIsDown(t *testing.T) {
	runCluster(t, 3, nil, func(t *testing.T, c *testCluster) {
		h := newHistory(testLog, 1, 100, 100)
		early, _, receiver := c.splitHistory(h)
		end := uint64(len(h.records))
		queries := []query.Query{
			newRead(0), {Kind: query.SeekTime, Until: end}, {Kind: query.SeekEventTime, Until: end},
			{Kind: query.LookupKey, Key: []byte("absent"), Until: end, MaxRecords: 1, MaxBytes: 1},
		}
		c.setLink(early, network.Conditions{IsHolding: true})
		for _, q := range queries {
			_, err := receiver.resolveQuery(q)
			require.ErrorIs(t, err, ErrUnavailable)
			require.NotErrorIs(t, err, store.ErrTrimmed)
		}
		c.network.Heal()
		for _, q := range queries {
			_, err := receiver.resolveQuery(q)
			require.NoError(t, err)
		}
	})
}

func TestQueryAvoidsASilentSource(t *testing.T) {
	runCluster(t, 3, nil, func(t *testing.T, c *testCluster) {
		h := newHistory(testLog, 1, 50, 100)
		c.nodes[0].applyEntries(h, len(h.entries))
		c.nodes[1].applyEntries(h, len(h.entries))
		receiver := c.nodes[2]
		receiver.installTail(testLog, c.nodes[0])
		readAll := func() {
			for _, stored := range h.records {
				answer, err := receiver.resolveQuery(newRead(stored.Offset))
				require.NoError(t, err)
				require.Equal(t, []record.Stored{stored}, answer.Records)
			}
		}
		readAll()
		require.InEpsilon(t, c.nodes[0].Stats().SentBytes, c.nodes[1].Stats().SentBytes, 0.2)
		c.setLink(c.nodes[0], network.Conditions{IsHolding: true})
		startTime := time.Now()
		readAll()
		require.Less(t, time.Since(startTime), 2*hedgeDelay)
	})
}

func TestQueryIsNotAnsweredFromAnotherHistoryOrReplica(t *testing.T) {
	replaceReplica := func(id ids.NodeID, config *Config) {
		if id == 1 {
			config.GetHostedReplica = func(ids.LogID) ids.ReplicaID { return ids.NewReplicaID(id, 2) }
		}
	}
	for _, otherEntryCount := range []int{0, 55, 200} {
		t.Run(fmt.Sprint(otherEntryCount), func(t *testing.T) {
			runCluster(t, 3, replaceReplica, func(t *testing.T, c *testCluster) {
				h, other := newHistory(testLog, 1, 100, 100), newHistory(testLog, 2, otherEntryCount, 100)
				receiver := c.nodes[2]
				c.nodes[0].applyEntries(h, len(h.entries))
				c.nodes[1].applyEntries(other, len(other.entries))
				receiver.applyEntries(h, len(h.entries))
				_, err := receiver.RunQuery(t.Context(), testLog, newRead(0))
				require.ErrorIs(t, err, ErrUnavailable)
			})
		})
	}
}

func TestNoNewRequestIsSentBeforeClusterVersion4(t *testing.T) {
	lowerVersion := func(_ ids.NodeID, config *Config) {
		config.GetClusterVersion = func() ids.ClusterVersion { return ids.ClusterVersion4 - 1 }
	}
	runCluster(t, 2, lowerVersion, func(t *testing.T, c *testCluster) {
		h := newHistory(testLog, 1, 20, 100)
		for _, n := range c.nodes {
			n.applyEntries(h, len(h.entries))
		}
		_, err := c.nodes[0].RunQuery(t.Context(), testLog, newRead(0))
		require.ErrorIs(t, err, ErrUnavailable)
		_, err = c.nodes[0].FetchChunk(t.Context(), testLog, []ids.NodeID{2}, store.Position{})
		require.NoError(t, err)
	})
}

func FuzzDecodeQueryAndAnswer(f *testing.F) {
	f.Add(encodeQuery(newRead(3), store.Position{Byte: 9}))
	f.Add(encodeAnswer(query.Answer{Records: newHistory(testLog, 1, 5, 10).records}, store.Position{Byte: 9}))
	f.Fuzz(func(t *testing.T, body []byte) {
		if q, end, err := decodeQuery(body); err == nil {
			require.Equal(t, body, encodeQuery(q, end))
		}
		if answer, end, err := decodeAnswer(body); err == nil {
			decoded, _, err := decodeAnswer(encodeAnswer(answer, end))
			require.NoError(t, err)
			require.Equal(t, answer, decoded)
		}
	})
}

func TestSourceIsAddressedByItsNewestReplicaID(t *testing.T) {
	listFormerID := func(_ ids.NodeID, config *Config) {
		config.FindPlacements = func(...ids.LogID) map[ids.LogID]Placement {
			return map[ids.LogID]Placement{testLog: {Replicas: []ids.ReplicaID{ids.NewReplicaID(2, 0), ids.NewReplicaID(2, 1)}, VoterCount: 3}}
		}
	}
	runCluster(t, 2, listFormerID, func(t *testing.T, c *testCluster) {
		h := newHistory(testLog, 1, 20, 100)
		for _, n := range c.nodes {
			n.applyEntries(h, len(h.entries))
		}
		_, err := c.nodes[0].RunQuery(t.Context(), testLog, newRead(0))
		require.NoError(t, err)
	})
}
