package group

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"golang.org/x/sync/errgroup"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
)

const (
	// maxCursorCalls bounds the concurrent cursor calls of the node, and maxRequestCursorCalls those of one request.
	maxCursorCalls        = 4096
	maxRequestCursorCalls = 512
	// roundTimeout is how long the cursors that have a fencing token wait for the others of their request.
	roundTimeout = StorageTimeout / 5
)

// errNoFencingToken marks the transient failure of a call for a cursor's first fencing token, which changes nothing.
var errNoFencingToken = errors.New("the partition has issued no fencing token")

// partitionCursor is a group's cursor in one partition, during one request.
type partitionCursor struct {
	log *catalog.Log
	// offset is nil for a cursor that does not exist or is to be deleted.
	offset *uint64
	// metadata is the client's opaque text.
	metadata string
	// recoveryGeneration names the history to which offset belongs.
	recoveryGeneration uint32
	// revision and gapEndOffset are those of a fetched cursor; see weirv1.Cursor.
	revision, gapEndOffset uint64
	// fencingToken is 0, which is never current, until the log's leader has refused an update.
	fencingToken uint64
	isUpdated    bool
	// isWithoutLog means that the topic counts the partition, whose log is deleted or not restored yet.
	isWithoutLog bool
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
	case partition < 0 || int(partition) >= len(a.logs):
		return &partitionCursor{err: kerr.UnknownTopicOrPartition}
	case a.logs[partition] == nil:
		return &partitionCursor{err: kerr.UnknownTopicOrPartition, isWithoutLog: true}
	}
	return &partitionCursor{log: a.logs[partition]}
}

// callForEach calls call concurrently for each cursor that has no error, and records its error.
func (s *Service) callForEach(ctx context.Context, cursors []*partitionCursor, call func(*partitionCursor) error) {
	var calls errgroup.Group
	calls.SetLimit(maxRequestCursorCalls)
	for _, cursor := range cursors {
		s.startCall(ctx, &calls, cursor, call, func() {})
	}
	_ = calls.Wait() // No goroutine returns an error.
}

// startCall runs call in calls unless cursor has an error. Either way it calls onDone once cursor has its result.
func (s *Service) startCall(
	ctx context.Context, calls *errgroup.Group, cursor *partitionCursor, call func(*partitionCursor) error, onDone func(),
) {
	if cursor.err == nil {
		cursor.err = s.cursorCalls.Acquire(ctx, 1)
	}
	if cursor.err != nil {
		onDone()
		return
	}
	calls.Go(func() error {
		defer onDone()
		defer s.cursorCalls.Release(1)
		startTime := time.Now()
		cursor.err = convertCursorError(call(cursor))
		s.timeouts.recordCall(ctx, cursor.log.ID, time.Since(startTime), cursor.err)
		return nil
	})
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

// fetchCursors returns the total size of the cursors' metadata. If that exceeds maxMetadataBytes, some of it is omitted.
func (s *Service) fetchCursors(ctx context.Context, name string, cursors []*partitionCursor, maxMetadataBytes int) int {
	var metadataBytes atomic.Int64
	ctx, cancel := context.WithTimeout(ctx, StorageTimeout)
	defer cancel()
	s.callForEach(ctx, cursors, func(cursor *partitionCursor) error {
		stored, err := s.config.Logs.FetchCursor(ctx, cursor.log, name)
		if stored != nil {
			cursor.offset = new(stored.Offset)
			cursor.recoveryGeneration = stored.RecoveryGeneration
			cursor.revision = stored.Revision
			cursor.gapEndOffset = stored.GapEndOffset
			if metadataBytes.Add(int64(len(stored.Metadata))) <= int64(maxMetadataBytes) {
				cursor.metadata = stored.Metadata
			}
		}
		return err
	})
	return int(metadataBytes.Load())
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

// updateCursors sets or deletes the cursors of a group while check allows it. check receives the cursors of the next
// round. Its error becomes that of every cursor that needs another round, and is returned.
//
// A cursor's first round only collects its fencing token. So check runs after each token is issued and before it is
// used, and any update that a later generation makes in between invalidates the token.
func (s *Service) updateCursors(
	ctx context.Context, name string, cursors []*partitionCursor, check func(round []*partitionCursor) error,
) error {
	ctx, cancel := context.WithTimeout(ctx, StorageTimeout)
	defer cancel()
	if len(cursors) <= maxRequestCursorCalls {
		return s.runUpdateRounds(ctx, name, cursors, StorageTimeout, check)
	}
	// Unavailable partitions could occupy all calls. So every cursor gets an attempt in the first half of the timeout,
	// and the slow ones continue after the others have ended.
	batchCount := (len(cursors) + maxRequestCursorCalls - 1) / maxRequestCursorCalls
	groupErr := s.runUpdateRounds(ctx, name, cursors, StorageTimeout/time.Duration(2*batchCount), check)
	var slowCursors []*partitionCursor
	for _, cursor := range cursors {
		if errors.Is(cursor.err, errNoFencingToken) {
			cursor.err = groupErr
			slowCursors = append(slowCursors, cursor)
		}
	}
	if groupErr != nil || len(slowCursors) == 0 {
		return groupErr
	}
	return s.runUpdateRounds(ctx, name, slowCursors, StorageTimeout, check)
}

// sendUpdate makes one call for cursor. If that has no fencing token yet, tokenTimeout limits the call.
func (s *Service) sendUpdate(ctx context.Context, name string, cursor *partitionCursor, tokenTimeout time.Duration) error {
	if cursor.fencingToken == 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, tokenTimeout)
		defer cancel()
	}
	var value *weirv1.Cursor
	if cursor.offset != nil {
		value = &weirv1.Cursor{Offset: *cursor.offset, RecoveryGeneration: cursor.recoveryGeneration, Metadata: cursor.metadata}
	}
	err := s.config.Logs.UpdateCursor(ctx, cursor.log, name, value, cursor.fencingToken)
	if refusal := weirv1.ExtractError(err); refusal.GetCode() == weirv1.ErrorCode_ERROR_CODE_CONDITION_FAILED {
		cursor.fencingToken = refusal.FencingToken
		return nil
	}
	if cursor.fencingToken == 0 && GetErrorCode(convertCursorError(err)) == kerr.CoordinatorLoadInProgress.Code {
		return errors.Join(errNoFencingToken, err)
	}
	cursor.isUpdated = err == nil
	return err
}

// runUpdateRounds is updateCursors with one attempt to obtain each cursor's first fencing token.
func (s *Service) runUpdateRounds(
	ctx context.Context, name string, cursors []*partitionCursor, tokenTimeout time.Duration,
	check func(round []*partitionCursor) error,
) (groupErr error) {
	updateCursor := func(cursor *partitionCursor) error { return s.sendUpdate(ctx, name, cursor, tokenTimeout) }
	var calls errgroup.Group
	calls.SetLimit(maxRequestCursorCalls)
	running := runningUpdates{results: make(chan *partitionCursor, len(cursors))}
	round := cursors
	for {
		if groupErr == nil {
			groupErr = check(round)
		}
		running.count += len(round)
		for _, cursor := range round {
			if groupErr != nil {
				cursor.err = groupErr
			}
			s.startCall(ctx, &calls, cursor, updateCursor, func() { running.results <- cursor })
		}
		round = running.collectRound()
		if len(round) == 0 {
			return groupErr
		}
	}
}

// runningUpdates has the calls of one updateCursors. A cursor belongs to its call until it is received from results.
type runningUpdates struct {
	results chan *partitionCursor
	count   int
}

// collectRound returns the cursors that need another round, or none once all calls have ended. It waits for all calls,
// so that one check decides the whole request. After roundTimeout, it leaves the slow ones to a later round.
func (u *runningUpdates) collectRound() (round []*partitionCursor) {
	timeout := time.After(roundTimeout)
	hasTimedOut := false
	for u.count > 0 && (!hasTimedOut || len(round) == 0 || len(u.results) > 0) {
		select {
		case cursor := <-u.results:
			u.count--
			if !cursor.isUpdated && cursor.err == nil {
				round = append(round, cursor)
			}
		case <-timeout:
			hasTimedOut = true
		}
	}
	return round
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
