package consistencycheck

import (
	"context"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"time"

	clusterv1 "github.com/saltmarsh/weir/api/weir/cluster/v1"
	"github.com/saltmarsh/weir/internal/control/rpc"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/node"
	"github.com/saltmarsh/weir/internal/storage/apply"
	"github.com/saltmarsh/weir/internal/storage/engine"
	"github.com/saltmarsh/weir/internal/sys/timer"
)

// Interval is the pause between two comparisons of a node's replicas with those of its peers, and the
// timeout of one.
const Interval = 10 * time.Second

// A comparison is divided into calls of at least minBatchDigests, each with new digests, and spread over
// comparisonDuration. Within one large call the peer's replicas would apply past the digests, and each then costs a scan
// of its store. See journal/speed-regressions.md.
const (
	minBatchDigests    = 32
	comparisonDuration = Interval / 2
)

// matchedDigests holds the digests that one peer has found in its own history. They are not sent again, so an idle log
// costs no message.
type matchedDigests map[ids.LogID]node.ReplicaDigest

// Checker compares the replicas of Node with those of its peers. One goroutine owns it.
type Checker struct {
	Node *node.Node
	Dial rpc.Dialer

	matchedByPeer map[ids.NodeID]matchedDigests
}

// CompareWithPeers runs one comparison. A replica that has diverged stops.
func (c *Checker) CompareWithPeers(ctx context.Context) {
	digestsByPeer := c.Node.ListDigests()
	previous := c.matchedByPeer
	// A peer that does not answer gets all digests in the next round.
	c.matchedByPeer, _ = rpc.CallNodes(ctx, slices.Collect(maps.Keys(digestsByPeer)), Interval,
		func(ctx context.Context, peer ids.NodeID) (matchedDigests, error) {
			return c.compareWithPeer(ctx, peer, digestsByPeer[peer], previous[peer])
		})
}

// compareWithPeer compares the logs of those of digests that are not in previous, and returns all digests that match.
func (c *Checker) compareWithPeer(
	ctx context.Context, peer ids.NodeID, digests []node.ReplicaDigest, previous matchedDigests,
) (matchedDigests, error) {
	matched := matchedDigests{}
	var changedLogs []ids.LogID
	for _, digest := range digests {
		if previous[digest.Log] == digest {
			matched[digest.Log] = digest
		} else {
			changedLogs = append(changedLogs, digest.Log)
		}
	}
	// A slow peer may answer only the first batches of each round.
	rand.Shuffle(len(changedLogs), reflect.Swapper(changedLogs))
	startTime := time.Now()
	durationPerLog := comparisonDuration / time.Duration(max(len(changedLogs), 1))
	for start := 0; start < len(changedLogs); {
		timer.Wait(ctx, time.Duration(start)*durationPerLog-time.Since(startTime))
		// The batches grow if the calls are slow.
		dueCount := int(time.Since(startTime) / durationPerLog)
		end := min(max(start, dueCount)+minBatchDigests, len(changedLogs))
		if err := c.compareBatch(ctx, peer, changedLogs[start:end], matched); err != nil {
			return nil, err
		}
		start = end
	}
	return matched, nil
}

// compareBatch sends peer the current digests of logs, and adds those that match to matched.
func (c *Checker) compareBatch(ctx context.Context, peer ids.NodeID, logs []ids.LogID, matched matchedDigests) error {
	client, err := c.Dial(peer)
	if err != nil {
		return err
	}
	digests := c.Node.ListDigests(logs...)[peer]
	response, err := client.CompareReplicas(ctx, &clusterv1.CompareReplicasRequest{
		Recipient: client.Recipient, Digests: encodeDigests(digests),
	})
	if err != nil {
		return err
	}
	matchingLogs, _ := c.Node.CompareDigests(decodeDigests(response.Digests))
	for _, log := range response.MatchingLogIds {
		matchingLogs = append(matchingLogs, ids.LogID(log))
	}
	// A peer that lags sends its own digest when it advances.
	for _, digest := range digests {
		if slices.Contains(matchingLogs, digest.Log) {
			matched[digest.Log] = digest
		}
	}
	return nil
}

// AnswerComparison compares the digests of a peer's request with the replicas of local.
func AnswerComparison(local *node.Node, request *clusterv1.CompareReplicasRequest) *clusterv1.CompareReplicasResponse {
	matchingLogs, localDigests := local.CompareDigests(decodeDigests(request.Digests))
	response := &clusterv1.CompareReplicasResponse{Digests: encodeDigests(localDigests)}
	for _, log := range matchingLogs {
		response.MatchingLogIds = append(response.MatchingLogIds, uint64(log))
	}
	return response
}

func encodeDigests(digests []node.ReplicaDigest) []*clusterv1.ReplicaDigest {
	messages := make([]*clusterv1.ReplicaDigest, len(digests))
	for i, digest := range digests {
		messages[i] = &clusterv1.ReplicaDigest{
			LogId: uint64(digest.Log), ReplicaId: uint64(digest.Replica), Diverged: digest.IsDiverged,
			AppliedIndex: digest.AppliedIndex, NextOffset: digest.NextOffset, Hash: digest.Hash,
			StateHash: digest.StateHash, SampleIndex: digest.Sample.Index, SampleHash: digest.Sample.Hash,
			TermGeneration: digest.TermGeneration,
		}
	}
	return messages
}

func decodeDigests(messages []*clusterv1.ReplicaDigest) []node.ReplicaDigest {
	digests := make([]node.ReplicaDigest, len(messages))
	for i, message := range messages {
		digests[i] = node.ReplicaDigest{
			Log: ids.LogID(message.LogId), Replica: ids.ReplicaID(message.ReplicaId), IsDiverged: message.Diverged,
			TermGeneration: message.TermGeneration,
			Digest: engine.Digest{
				AppliedIndex: message.AppliedIndex, NextOffset: message.NextOffset, Hash: message.Hash,
				StateHash: message.StateHash,
				Sample:    apply.StateSample{Index: message.SampleIndex, Hash: message.SampleHash},
			},
		}
	}
	return digests
}
