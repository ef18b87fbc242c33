package group

import (
	"context"
	"errors"
	"fmt"
	"maps"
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
	ID uint64
	// Offsets has each cursor's value before the decision, or nil if it was absent. A cursor with another value was
	// set later, as the native API does without the coordinator, and is kept.
	Offsets map[ids.LogID]*cursorValue
	// IsWholeTopic means that Offsets has every partition.
	IsWholeTopic bool
}

// cursorValue identifies the last update of a cursor. See weirv1.Cursor.
type cursorValue struct{ Offset, Revision uint64 }

var (
	errPendingDeletion  = fmt.Errorf("offsets of the topic are being deleted: %w", kerr.CoordinatorLoadInProgress)
	errReplacedDeletion = errors.New("another request has finished or extended the deletion")
	errCursorChanged    = errors.New("the cursor was set after the deletion read it")
)

// decideDeletion deletes nothing yet. It calls check, reads the cursors that check returns by topic, and decides to
// delete them if check still allows it. check may exclude a cursor by setting its error. After an error of a cursor's
// log, nothing is decided. The caller passes topics to finishDeletions.
func (s *Service) decideDeletion(
	ctx context.Context, client Client, name string, check func(g *group) (map[string][]*partitionCursor, error),
) (topics []string, err error) {
	var topicCursors map[string][]*partitionCursor
	err = s.accessGroup(client, catalog.RightCursor, name, func(g *group, _ int) (err error) {
		topicCursors, err = check(g)
		return err
	})
	if err != nil {
		return nil, err
	}
	cursors := slices.Concat(slices.Collect(maps.Values(topicCursors))...)
	cursors = slices.DeleteFunc(cursors, hasError)
	s.fetchCursors(ctx, name, cursors, 0)
	for _, cursor := range cursors {
		if cursor.err != nil && !isUnknownPartition(cursor) {
			return nil, errors.Join(kerr.CoordinatorLoadInProgress, cursor.err)
		}
	}
	err = s.accessGroup(client, catalog.RightCursor, name, func(g *group, _ int) error {
		if _, err := check(g); err != nil {
			return err
		}
		for topic, cursors := range topicCursors {
			deleted := slices.DeleteFunc(slices.Clone(cursors), hasError)
			// A topic without cursors no longer exists, and is only removed from the group.
			if len(deleted) > 0 || len(cursors) == 0 {
				g.beginDeletion(topic, deleted, s.config.ListPartitions(topic))
			}
		}
		topics = slices.Collect(maps.Keys(g.selectDeletions(slices.Collect(maps.Keys(topicCursors)))))
		return nil
	})
	return topics, err
}

func hasError(cursor *partitionCursor) bool { return cursor.err != nil }

// beginDeletion decides to delete the cursors in deleted, which are in some of the partitions of topic.
func (g *group) beginDeletion(topic string, deleted []*partitionCursor, partitions []*catalog.Log) {
	deletion := offsetDeletion{ID: rand.Uint64(), Offsets: map[ids.LogID]*cursorValue{}}
	maps.Copy(deletion.Offsets, g.deletions[topic].Offsets)
	for _, cursor := range deleted {
		deletion.Offsets[cursor.log.ID] = nil
		if cursor.offset != nil {
			deletion.Offsets[cursor.log.ID] = &cursorValue{Offset: *cursor.offset, Revision: cursor.revision}
		}
	}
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
	_, isFound := d.Offsets[log.ID]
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
	ctx, cancel := context.WithTimeout(ctx, StorageTimeout)
	defer cancel()
	cursors, isComplete := s.findDeletedCursors(deletions)
	if !isComplete {
		// Another coordinator may have decided on a later catalog than this node has.
		if err := s.synchronizeCatalog(ctx); err != nil {
			return err
		}
		cursors, _ = s.findDeletedCursors(deletions)
	}
	err := s.updateCursors(ctx, name, cursors, func(round []*partitionCursor) error {
		if err := s.updateGroup(name, func(g *group, _ int) error { return g.checkDeletions(deletions) }); err != nil {
			return err
		}
		s.excludeChangedCursors(ctx, name, round, deletions)
		return nil
	})
	if err != nil {
		return err
	}
	var keptLogs []*catalog.Log
	for _, cursor := range cursors {
		if errors.Is(cursor.err, errCursorChanged) {
			keptLogs = append(keptLogs, cursor.log)
		} else if cursor.err != nil && !isUnknownPartition(cursor) {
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
		g.removeOffsetTopics(func(topic string) bool {
			return deletions[topic].IsWholeTopic && !slices.ContainsFunc(keptLogs, deletions[topic].includesLog)
		})
		g.needsStore = true
		return nil
	})
}

// excludeChangedCursors gives errCursorChanged to the cursors that were set after deletions read them. It reads each
// after its fencing token was issued, so a later update invalidates the token.
func (s *Service) excludeChangedCursors(
	ctx context.Context, name string, cursors []*partitionCursor, deletions map[string]offsetDeletion,
) {
	expectedOffsets := map[ids.LogID]*cursorValue{}
	for _, deletion := range deletions {
		maps.Copy(expectedOffsets, deletion.Offsets)
	}
	pending := slices.DeleteFunc(slices.Clone(cursors), func(c *partitionCursor) bool { return c.fencingToken == 0 })
	s.callForEach(ctx, pending, func(cursor *partitionCursor) error {
		stored, err := s.config.Logs.FetchCursor(ctx, cursor.log, name)
		expected := expectedOffsets[cursor.log.ID]
		if err == nil && stored != nil && (expected == nil || *expected != cursorValue{stored.Offset, stored.Revision}) {
			return errCursorChanged
		}
		return err
	})
}

// findDeletedCursors also reports whether the local catalog has every log of deletions.
func (s *Service) findDeletedCursors(deletions map[string]offsetDeletion) (cursors []*partitionCursor, isComplete bool) {
	expectedCount := 0
	for topic, deletion := range deletions {
		expectedCount += len(deletion.Offsets)
		for _, log := range s.config.ListPartitions(topic) {
			if log != nil && deletion.includesLog(log) {
				cursors = append(cursors, &partitionCursor{log: log})
			}
		}
	}
	return cursors, len(cursors) == expectedCount
}
