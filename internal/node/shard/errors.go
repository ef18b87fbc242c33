package shard

import (
	"context"
	"errors"
	"fmt"
	"time"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/core/replica"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/engine"
	"github.com/saltmarsh/weir/internal/storage/store"
)

const overloadMessage, overloadRetryDelay = "the node is overloaded", 50 * time.Millisecond

var (
	ErrClosed     = weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_UNAVAILABLE, "node is stopping")
	errOverloaded = newBusyError(overloadMessage, overloadRetryDelay)
	// ErrRateLimit is the refusal of a request beyond the rate limit of its token.
	ErrRateLimit = newBusyError("the token has exceeded its rate limit on this node; 'weir token list' shows it", 100*time.Millisecond)
	// errUnknownOutcome is shared by all appends that time out, so nobody may modify it.
	errUnknownOutcome = weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_TIMEOUT,
		"outcome unknown: the deadline passed or leadership changed before the commit")
	errShortKeyWindow = weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_FAILED_PRECONDITION,
		"the log's idempotency window is shorter than min_key_window_ms, or has been within that time")
	// ErrPossibleDuplicate is the error for sequencer.OutcomePossibleDuplicate.
	ErrPossibleDuplicate = weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_PRODUCER_EXPIRED,
		"outcome unknown: an earlier attempt may have stored these records, and the log no longer has its sequence")
)

// busyErrors has the error for each cause of a refusal. The retry delay is about the time in which it passes.
var busyErrors = [...]error{
	replica.CauseNone:        errOverloaded,
	replica.CauseHandover:    newBusyError("the log is changing its leader", 50*time.Millisecond),
	replica.CauseUncommitted: newBusyError("the log's uncommitted appends are at their limit", 50*time.Millisecond),
	replica.CauseLate: newBusyError("the append reached the log's leader after its deadline, or too late to check its idempotency key",
		100*time.Millisecond),
	replica.CauseBacklog: newBusyError("the log's backlog is at its limit", 200*time.Millisecond),
	replica.CauseQuorumCredit: newBusyError("the log's followers are at their backlog limit, paused or unreachable",
		200*time.Millisecond),
	replica.CauseThrottle: newBusyError("the log's writers are throttled while a replica recovers",
		50*time.Millisecond),
	replica.CauseKeys: newBusyError("the log's idempotency keys fill their share of a node's memory, because they reach no "+
		"key file: see 'weir status', or raise --memory-limit", 200*time.Millisecond),
	replica.CauseProducers: newBusyError("the log's producers fill their share of a node's memory",
		200*time.Millisecond),
	replica.CauseCursors: newBusyError("the log's cursors fill their share of a node's memory: "+
		"delete cursors, or raise --memory-limit", time.Second),
	replica.CauseKeySearch: newBusyError("the search of the log's key files for the idempotency key has not ended; see 'weir status'",
		100*time.Millisecond),
	replica.CauseClosed:   newBusyError("the log is being deleted", 100*time.Millisecond),
	replica.CauseDiskFull: newBusyError("the log's disks are full", time.Second),
}

// NotLeaderError means that a request was not proposed, because this node does not lead the log. Every other
// error of an append or a read is a *weirv1.Error.
type NotLeaderError struct {
	// Leader is 0 if the leader is unknown, or if the node hosts no replica of the log.
	Leader ids.NodeID
}

// Error names the leader.
func (e *NotLeaderError) Error() string {
	if e.Leader == 0 {
		return "node does not lead the log, and knows no leader"
	}
	return fmt.Sprintf("node does not lead the log: leader=%d", e.Leader)
}

func newInvalidError(format string, arguments ...any) error {
	return weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_INVALID, format, arguments...)
}

func newBusyError(cause string, retryAfter time.Duration) error {
	return &weirv1.Error{
		Code:         weirv1.ErrorCode_ERROR_CODE_BUSY,
		Message:      cause,
		RetryAfterMs: uint32(max(retryAfter.Milliseconds(), 1)),
	}
}

// convertCode returns the error for a request that a replica ended with code, or nil for replica.CodeOK.
func convertCode(code replica.Code, leader ids.ReplicaID, cause replica.Cause) error {
	switch code {
	case replica.CodeOK:
		return nil
	case replica.CodeBusy, replica.CodeDiskFull:
		return busyErrors[cause]
	case replica.CodeNotLeader:
		return &NotLeaderError{Leader: leader.Node()}
	case replica.CodeShortKeyWindow:
		return errShortKeyWindow
	case replica.CodeInvalid:
		return newInvalidError("the append is malformed or exceeds the size limit")
	default:
		return errUnknownOutcome
	}
}

// convertOutcome returns the error for a committed entry that the sequencer rejected, or nil.
func convertOutcome(result *replica.AppendResult) error {
	var err *weirv1.Error
	switch offset := result.Result.Offset; result.Result.Outcome {
	case sequencer.OutcomeConditionFailed:
		err = weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_CONDITION_FAILED, "expected_offset differs from next_offset=%d",
			offset)
		err.NextOffset = offset
	case sequencer.OutcomeKeyConflict:
		err = weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_IDEMPOTENCY_CONFLICT,
			"the idempotency key stored another payload at offset=%d", offset)
		err.OriginalOffset = offset
	case sequencer.OutcomeKeyNotSearched:
		return busyErrors[replica.CauseKeySearch]
	case sequencer.OutcomeSequenceGap:
		err = weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_SEQUENCE_GAP,
			"an earlier sequence number of the producer is missing")
	case sequencer.OutcomeProducerFenced:
		err = weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_PRODUCER_FENCED, "the producer has started a later epoch")
	case sequencer.OutcomeProducerExpired:
		err = weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_PRODUCER_EXPIRED, "the log no longer remembers the producer")
		err.CommitIndex = result.Index
	case sequencer.OutcomePossibleDuplicate:
		return ErrPossibleDuplicate
	case sequencer.OutcomeCursorLimit:
		err = weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_FAILED_PRECONDITION, "the log has the maximum of %d cursors",
			sequencer.MaxCursors)
	case sequencer.OutcomeInvalid:
		err = weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_OFFSET_OUT_OF_RANGE,
			"the cursor's offset is beyond next_offset=%d", offset)
		err.NextOffset = offset
	default:
		return nil
	}
	return err
}

// ConvertReadError returns the client's error for a failed read of the store or the WAL.
func ConvertReadError(err error) error {
	_, isNotLeader := errors.AsType[*NotLeaderError](err)
	_, isConverted := errors.AsType[*weirv1.Error](err)
	switch {
	case err == nil || isNotLeader || isConverted:
		return err
	case errors.Is(err, context.DeadlineExceeded), errors.Is(err, context.Canceled):
		return weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_TIMEOUT, "read ended early: %v", err)
	case errors.Is(err, store.ErrCorrupt):
		return weirv1.NewUnreadableRecordsError(
			"the records are damaged, and unreadable until they are repaired from another replica: %v", err)
	case errors.Is(err, engine.ErrNotLocal):
		return weirv1.NewUnreadableRecordsError(
			"the records are unreadable until a node that has them is reachable: %v", err)
	case errors.Is(err, engine.ErrUnknownLog), errors.Is(err, store.ErrClosed):
		return &NotLeaderError{}
	default:
		return weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_INTERNAL, "read failed: %v", err)
	}
}
