package group

// An offset is stored in its partition, and no client reads any of its partitions until it has the offsets of all. So
// the coordinator takes a partition whose offset a member cannot get out of the assignments, and rebalances once more
// when that offset can be read. See journal/bug-kafka-groups-3-unavailable-partition.md.

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kbin"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/ids"
)

// plainAssignors keep no second list of a member's partitions in its assignment, as that of Kafka Streams does.
var plainAssignors = []string{"range", "roundrobin", "sticky", "cooperative-sticky", "RoundRobinAssigner"}

type topicPartition struct {
	Topic     string
	Partition int32
}

func comparePartitions(a, b topicPartition) int {
	return cmp.Or(strings.Compare(a.Topic, b.Topic), cmp.Compare(a.Partition, b.Partition))
}

func containsPartition(sorted []topicPartition, partition topicPartition) bool {
	_, isFound := slices.BinarySearchFunc(sorted, partition, comparePartitions)
	return isFound
}

// removePartitions returns a consumer's assignment without the partitions in excluded, which is sorted, and those that
// it had. It reads only the start, which all versions share, and leaves a malformed assignment unchanged.
func removePartitions(assignment []byte, excluded []topicPartition) (remainder []byte, removed []topicPartition) {
	reader := kbin.Reader{Src: assignment}
	version := reader.Int16()
	var topics []byte
	topicCount := 0
	for range reader.ArrayLen() {
		topic := reader.String()
		var kept []int32
		for range reader.ArrayLen() {
			assigned := topicPartition{Topic: topic, Partition: reader.Int32()}
			if containsPartition(excluded, assigned) {
				removed = append(removed, assigned)
			} else {
				kept = append(kept, assigned.Partition)
			}
		}
		if len(kept) == 0 {
			continue
		}
		topicCount++
		topics = kbin.AppendArrayLen(kbin.AppendString(topics, topic), len(kept))
		for _, partition := range kept {
			topics = kbin.AppendInt32(topics, partition)
		}
	}
	if !reader.Ok() || len(removed) == 0 {
		return assignment, nil
	}
	return slices.Concat(kbin.AppendArrayLen(kbin.AppendInt16(nil, version), topicCount), topics, reader.Src), removed
}

func (g *group) hasPlainAssignor() bool {
	return g.ProtocolType == consumerProtocolType && slices.Contains(plainAssignors, g.Protocol)
}

// excludeWithheldPartitions edits the assignments that the group's leader has sent.
func (g *group) excludeWithheldPartitions() {
	if len(g.Withheld) == 0 || !g.hasPlainAssignor() {
		g.Withheld = nil
		return
	}
	for _, m := range g.Members {
		m.Assignment, _ = removePartitions(m.Assignment, g.Withheld)
	}
}

// listMembersOf returns the members that may be client. OffsetFetch names no member, and a monitoring tool must not
// interrupt consumers that need no offset.
func (g *group) listMembersOf(client Client) (members []*member) {
	for _, m := range g.Members {
		if m.ClientID == client.ID && m.ClientHost == client.Host {
			members = append(members, m)
		}
	}
	return members
}

// withholdPartitions starts a rebalance if unavailable, which is sorted, has partitions of members.
func (g *group) withholdPartitions(members []*member, unavailable []topicPartition, freeBytes int, now time.Time) {
	if !g.hasPlainAssignor() {
		return
	}
	var added []topicPartition
	for _, m := range members {
		_, removed := removePartitions(m.Assignment, unavailable)
		added = append(added, removed...)
	}
	if len(added) == 0 || computePartitionBytes(added) > freeBytes {
		return
	}
	g.Withheld = slices.Compact(slices.SortedFunc(slices.Values(append(added, g.Withheld...)), comparePartitions))
	g.needsStore = true
	g.startRebalance(now)
}

// releasePartitions ends the withholding of available, which is sorted.
func (g *group) releasePartitions(available []topicPartition, now time.Time) {
	remaining := slices.DeleteFunc(slices.Clone(g.Withheld), func(p topicPartition) bool {
		return containsPartition(available, p)
	})
	if len(remaining) == len(g.Withheld) {
		return
	}
	g.Withheld = remaining
	g.needsStore = true
	// In another phase, the leader has yet to send the assignments.
	if g.Phase == phaseStable {
		g.startRebalance(now)
	}
}

func computePartitionBytes(partitions []topicPartition) (total int) {
	for _, p := range partitions {
		total += elementOverheadBytes + len(p.Topic)
	}
	return total
}

// fetchMembership is what a group knew of the sender of an OffsetFetch when that began.
type fetchMembership struct {
	isMember bool
	withheld []topicPartition
}

// fetchMemberOffsets is fetchCursors for a member's request. It withholds the partitions that had no leader within
// StorageTimeout. It also gives them an error of their own, because librdkafka abandons every partition of a request
// that fails as a whole after its assignment has changed.
func (s *Service) fetchMemberOffsets(
	ctx context.Context, client Client, request *kmsg.OffsetFetchRequest, cursors []*partitionCursor, withheld []topicPartition,
) {
	const firstUnstableOffsetVersion = 7
	retriesPartitions := request.Version >= firstUnstableOffsetVersion
	var partitions, unavailable []topicPartition
	for _, topic := range request.Topics {
		for _, partition := range topic.Partitions {
			partitions = append(partitions, topicPartition{Topic: topic.Topic, Partition: partition})
		}
	}
	// A second wait would hold up the member's JoinGroup, which uses the same connection.
	for index, cursor := range cursors {
		if retriesPartitions && cursor.err == nil && containsPartition(withheld, partitions[index]) {
			cursor.err = kerr.UnstableOffsetCommit
		}
	}
	s.fetchCursors(ctx, request.Group, cursors)
	for index, cursor := range cursors {
		if !hasTimedOut(cursor) {
			continue
		}
		unavailable = append(unavailable, partitions[index])
		if retriesPartitions {
			cursor.err = kerr.UnstableOffsetCommit
		}
	}
	// A closed connection also ends the calls with TIMEOUT.
	if len(unavailable) > 0 && ctx.Err() == nil {
		s.withholdUnavailablePartitions(client, request.Group, unavailable)
	}
}

func (s *Service) withholdUnavailablePartitions(client Client, name string, unavailable []topicPartition) {
	if s.config.Cluster.Catalog().ClusterVersion() < ids.ClusterVersion3 {
		return // An earlier coordinator would never release them.
	}
	slices.SortFunc(unavailable, comparePartitions)
	// After an error, the client's next OffsetFetch tries again.
	_ = s.accessGroup(client, catalog.RightCursor, name, func(g *group, freeBytes int) error {
		g.withholdPartitions(g.listMembersOf(client), unavailable, freeBytes, time.Now())
		return nil
	})
}

func hasTimedOut(cursor *partitionCursor) bool {
	return errors.Is(cursor.err, context.DeadlineExceeded) ||
		weirv1.ExtractError(cursor.err).GetCode() == weirv1.ErrorCode_ERROR_CODE_TIMEOUT
}

// startProbe reads the offsets of the withheld partitions of g in the background, and releases those that answer.
// Every heartbeat calls it, so a new coordinator continues by itself.
func (s *Service) startProbe(name string, g *group) {
	if len(g.Withheld) == 0 || g.isProbing {
		return
	}
	g.isProbing = true
	name = strings.Clone(name)
	withheld := g.Withheld
	s.probes.Go(func() {
		available := s.listAvailablePartitions(name, withheld)
		if s.lifetime.Err() != nil {
			return
		}
		// An error unloads the group, which also resets isProbing.
		_ = s.updateGroup(name, func(g *group, _ int) error {
			g.isProbing = false
			g.releasePartitions(available, time.Now())
			return nil
		})
	})
}

// listAvailablePartitions returns those of partitions, which is sorted, that would not fail an OffsetFetch.
func (s *Service) listAvailablePartitions(name string, partitions []topicPartition) (available []topicPartition) {
	cursors := make([]*partitionCursor, len(partitions))
	var access topicAccess
	for index, p := range partitions {
		if index == 0 || p.Topic != partitions[index-1].Topic {
			access.logs = s.config.ListPartitions(p.Topic)
		}
		cursors[index] = access.findCursor(p.Partition)
	}
	// In a fixed order, maxRequestCursorCalls unavailable partitions would hide all later ones.
	shuffled := slices.Clone(cursors)
	rand.Shuffle(len(shuffled), func(i, j int) { shuffled[i], shuffled[j] = shuffled[j], shuffled[i] })
	s.fetchCursors(s.lifetime, name, shuffled)
	for index, cursor := range cursors {
		if cursor.err == nil || isUnknownPartition(cursor) {
			available = append(available, partitions[index])
		}
	}
	return available
}
