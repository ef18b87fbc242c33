package group

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/ids"
)

// offsetDeletion is a decided deletion of a group's cursors in one topic. It is stored before any cursor is deleted,
// and the topic's offsets are neither committed nor fetched until some request has finished it. It is immutable.
type offsetDeletion struct {
	// ID distinguishes it from an earlier deletion, whose request may still be running.
	ID   uint64
	Logs []ids.LogID
	// IsWholeTopic means that Logs has every partition.
	IsWholeTopic bool
}

var (
	errPendingDeletion  = fmt.Errorf("offsets of the topic are being deleted: %w", kerr.CoordinatorLoadInProgress)
	errReplacedDeletion = errors.New("another request has finished or extended the deletion")
)

// beginDeletion decides to delete the cursors in deleted, which are some of the partitions of topic.
func (g *group) beginDeletion(topic string, deleted, partitions []*catalog.Log) {
	deletion := offsetDeletion{ID: rand.Uint64(), Logs: slices.Clone(g.deletions[topic].Logs)}
	for _, log := range deleted {
		if log != nil {
			deletion.Logs = append(deletion.Logs, log.ID)
		}
	}
	slices.Sort(deletion.Logs)
	deletion.Logs = slices.Compact(deletion.Logs)
	deletion.IsWholeTopic = !slices.ContainsFunc(partitions, func(log *catalog.Log) bool {
		return log != nil && !deletion.includesLog(log)
	})
	if g.deletions == nil {
		g.deletions = map[string]offsetDeletion{}
	}
	g.deletions[strings.Clone(topic)] = deletion
	g.needsStore = true
}

func (d offsetDeletion) includesLog(log *catalog.Log) bool {
	_, isFound := slices.BinarySearch(d.Logs, log.ID)
	return isFound
}

// selectDeletions returns the unfinished deletions in topics.
func (g *group) selectDeletions(topics []string) (selected map[string]offsetDeletion) {
	for _, topic := range topics {
		if deletion, isFound := g.deletions[topic]; isFound {
			if selected == nil {
				selected = map[string]offsetDeletion{}
			}
			selected[topic] = deletion
		}
	}
	return selected
}

func (g *group) checkDeletions(expected map[string]offsetDeletion) error {
	for topic, deletion := range expected {
		if g.deletions[topic].ID != deletion.ID {
			return errReplacedDeletion
		}
	}
	return nil
}

// finishDeletions returns nil once the group has no unfinished deletion in topics. It checks no rights.
func (s *Service) finishDeletions(ctx context.Context, name string, topics []string) error {
	ctx, cancel := context.WithTimeout(ctx, StorageTimeout)
	defer cancel()
	for ctx.Err() == nil {
		var deletions map[string]offsetDeletion
		err := s.updateGroup(name, func(g *group, _ int) error {
			deletions = g.selectDeletions(topics)
			return nil
		})
		if err == nil && deletions != nil {
			err = s.deleteCursors(ctx, name, deletions)
		}
		if !errors.Is(err, errReplacedDeletion) {
			return err
		}
	}
	return ctx.Err()
}

// deleteCursors carries out deletions, and removes them from the group.
func (s *Service) deleteCursors(ctx context.Context, name string, deletions map[string]offsetDeletion) error {
	cursors, isComplete := s.findDeletedCursors(deletions)
	if !isComplete {
		// Another coordinator may have decided on a later catalog than this node has.
		if err := s.synchronizeCatalog(ctx); err != nil {
			return err
		}
		cursors, _ = s.findDeletedCursors(deletions)
	}
	err := s.updateCursors(ctx, name, cursors, func() error {
		return s.updateGroup(name, func(g *group, _ int) error { return g.checkDeletions(deletions) })
	})
	if err != nil {
		return err
	}
	for _, cursor := range cursors {
		if cursor.err != nil && !isUnknownPartition(cursor) {
			// A definite error would deny a deletion that is decided.
			return errors.Join(kerr.CoordinatorLoadInProgress, cursor.err)
		}
	}
	return s.updateGroup(name, func(g *group, _ int) error {
		if err := g.checkDeletions(deletions); err != nil {
			return err
		}
		for topic := range deletions {
			delete(g.deletions, topic)
		}
		g.removeOffsetTopics(func(topic string) bool { return deletions[topic].IsWholeTopic })
		g.needsStore = true
		return nil
	})
}

// findDeletedCursors also reports whether the local catalog has every log of deletions.
func (s *Service) findDeletedCursors(deletions map[string]offsetDeletion) (cursors []*partitionCursor, isComplete bool) {
	expectedCount := 0
	for topic, deletion := range deletions {
		expectedCount += len(deletion.Logs)
		for _, log := range s.config.ListPartitions(topic) {
			if log != nil && deletion.includesLog(log) {
				cursors = append(cursors, &partitionCursor{log: log})
			}
		}
	}
	return cursors, len(cursors) == expectedCount
}
