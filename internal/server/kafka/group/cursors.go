package group

import (
	"context"
	"slices"

	"github.com/twmb/franz-go/pkg/kerr"
	"golang.org/x/sync/errgroup"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
)

const (
	// maxCursorCalls bounds the concurrent cursor calls of the node, and maxRequestCursorCalls those of one request.
	maxCursorCalls        = 4096
	maxRequestCursorCalls = 512
)

// partitionCursor is a group's cursor in one partition, during one request.
type partitionCursor struct {
	log *catalog.Log
	// offset is nil for a cursor that does not exist or is to be deleted.
	offset *uint64
	// recoveryGeneration names the history to which offset belongs.
	recoveryGeneration uint32
	// revision is that of a fetched cursor; see weirv1.Cursor.
	revision uint64
	// fencingToken is 0, which is never current, until the log's leader has refused an update.
	fencingToken uint64
	isUpdated    bool
	err          error
}

// topicAccess finds the cursors of one topic for one client.
type topicAccess struct {
	logs []*catalog.Log
	// err is not nil if the client lacks the right.
	err error
}

func (s *Service) accessTopic(client Client, right catalog.Right, topic string) topicAccess {
	if !s.hasTopicRight(client, right, topic) {
		return topicAccess{err: kerr.TopicAuthorizationFailed}
	}
	return topicAccess{logs: s.config.ListPartitions(topic)}
}

func (a topicAccess) findCursor(partition int32) *partitionCursor {
	switch {
	case a.err != nil:
		return &partitionCursor{err: a.err}
	case partition < 0 || int(partition) >= len(a.logs) || a.logs[partition] == nil:
		return &partitionCursor{err: kerr.UnknownTopicOrPartition}
	}
	return &partitionCursor{log: a.logs[partition]}
}

// callForEach calls call concurrently for each cursor that has no error, and records its error.
func (s *Service) callForEach(ctx context.Context, cursors []*partitionCursor, call func(*partitionCursor) error) {
	var calls errgroup.Group
	calls.SetLimit(maxRequestCursorCalls)
	for _, cursor := range cursors {
		if cursor.err == nil {
			cursor.err = s.cursorCalls.Acquire(ctx, 1)
		}
		if cursor.err != nil {
			continue
		}
		calls.Go(func() error {
			defer s.cursorCalls.Release(1)
			cursor.err = convertCursorError(call(cursor))
			return nil
		})
	}
	_ = calls.Wait() // No goroutine returns an error.
}

func convertCursorError(err error) error {
	switch weirv1.ExtractError(err).GetCode() {
	case weirv1.ErrorCode_ERROR_CODE_NOT_FOUND:
		return kerr.UnknownTopicOrPartition
	case weirv1.ErrorCode_ERROR_CODE_OFFSET_OUT_OF_RANGE:
		return kerr.OffsetOutOfRange
	case weirv1.ErrorCode_ERROR_CODE_FAILED_PRECONDITION:
		return kerr.InvalidCommitOffsetSize // The log has its maximum of cursors.
	}
	return err
}

func (s *Service) fetchCursors(ctx context.Context, name string, cursors []*partitionCursor) {
	ctx, cancel := context.WithTimeout(ctx, StorageTimeout)
	defer cancel()
	s.callForEach(ctx, cursors, func(cursor *partitionCursor) error {
		stored, err := s.config.Logs.FetchCursor(ctx, cursor.log, name)
		if stored != nil {
			cursor.offset = new(stored.Offset)
			cursor.recoveryGeneration = stored.RecoveryGeneration
			cursor.revision = stored.Revision
		}
		return err
	})
}

// fetchFirstOffsets sets the offset of each of cursors to the first one of its log.
func (s *Service) fetchFirstOffsets(ctx context.Context, cursors []*partitionCursor) {
	ctx, cancel := context.WithTimeout(ctx, StorageTimeout)
	defer cancel()
	s.callForEach(ctx, cursors, func(cursor *partitionCursor) (err error) {
		*cursor.offset, cursor.recoveryGeneration, err = s.config.Logs.FetchFirstOffset(ctx, cursor.log)
		return err
	})
}

// updateCursors sets or deletes the cursors of a group while check allows it. An error of the group becomes that of
// every cursor that is not yet updated, and is returned.
//
// The first round only collects the fencing tokens. So check runs after each token is issued and before it is used,
// and any update that a later generation makes in between invalidates the token.
func (s *Service) updateCursors(
	ctx context.Context, name string, cursors []*partitionCursor, check func() error,
) error {
	ctx, cancel := context.WithTimeout(ctx, StorageTimeout)
	defer cancel()
	pending := slices.Clone(cursors)
	for {
		if err := check(); err != nil {
			for _, cursor := range pending {
				cursor.err = err
			}
			return err
		}
		s.callForEach(ctx, pending, func(cursor *partitionCursor) error {
			err := s.config.Logs.UpdateCursor(
				ctx, cursor.log, name, cursor.offset, cursor.recoveryGeneration, cursor.fencingToken)
			if refusal := weirv1.ExtractError(err); refusal.GetCode() == weirv1.ErrorCode_ERROR_CODE_CONDITION_FAILED {
				cursor.fencingToken = refusal.FencingToken
				return nil
			}
			cursor.isUpdated = err == nil
			return err
		})
		pending = slices.DeleteFunc(pending, func(c *partitionCursor) bool { return c.isUpdated || c.err != nil })
		if len(pending) == 0 {
			return nil
		}
	}
}

// findTransientError returns the first error of cursors after which a client should repeat the whole request.
func findTransientError(cursors []*partitionCursor) error {
	for _, cursor := range cursors {
		if GetErrorCode(cursor.err) == kerr.CoordinatorLoadInProgress.Code {
			return cursor.err
		}
	}
	return nil
}
