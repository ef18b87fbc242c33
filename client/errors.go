package client

import (
	"errors"
	"fmt"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

// Test for these errors with errors.Is. ErrTimeout is the only one that leaves an append's outcome unknown.
var (
	// ErrBusy means that flow control or the client's buffer limit refused every attempt. Retry later.
	ErrBusy = errors.New("busy")
	// ErrTimeout means that the call ended without a result: its deadline passed, its context was
	// cancelled, or the client was closed. An append may or may not be stored.
	ErrTimeout = errors.New("timeout")
	// ErrNotFound means that the log or the cursor does not exist, or that the offset is from a deleted log of the same name.
	ErrNotFound = errors.New("not found")
	// ErrInvalid means that an argument is malformed or exceeds a limit.
	ErrInvalid = errors.New("invalid request")
	// ErrConditionFailed means that the expected offset was not the log's next offset, Error.NextOffset.
	ErrConditionFailed = errors.New("condition failed")
	// ErrIdempotencyConflict means that the idempotency key was used with another payload, at Error.OriginalOffset.
	ErrIdempotencyConflict = errors.New("idempotency key conflict")
	// ErrOffsetOutOfRange means that the offset is not between Error.FirstOffset and Error.NextOffset:
	// retention has removed it, the log ends before it, or it is from before a forced recovery.
	ErrOffsetOutOfRange = errors.New("offset out of range")
	// ErrUnauthenticated means that the token is missing, unknown, revoked or expired.
	ErrUnauthenticated = errors.New("unauthenticated")
	// ErrPermissionDenied means that the token lacks the right.
	ErrPermissionDenied = errors.New("permission denied")
	// ErrCertificate means that a read or cursor call needs a node whose certificate the client has refused for
	// several seconds. An append returns ErrTimeout instead, with the same cause in its message.
	ErrCertificate = errors.New("untrusted certificate")
	// ErrClosed means that the client or the reader was closed before the request was sent.
	ErrClosed = errors.New("client closed")
)

// Error is a refusal by a server, with its details. It wraps one of the sentinel errors.
type Error struct {
	kind    error
	message string
	// RetryAfter is the delay that the server asked for with ErrBusy.
	RetryAfter time.Duration
	// FirstOffset is the log's oldest offset, with ErrOffsetOutOfRange. With ErrNotFound, it is not 0 if a new log
	// has the name, and begins there.
	FirstOffset uint64
	// NextOffset is the end of the log, with ErrConditionFailed and ErrOffsetOutOfRange.
	NextOffset uint64
	// OriginalOffset is that of the first record that the key has stored, with ErrIdempotencyConflict.
	OriginalOffset uint64
	// RecoveryGeneration is not 0 if a forced recovery of the log is the cause of ErrOffsetOutOfRange. The records from
	// RecoveryOffset on may then differ from those that were read before, and the two offsets above are not set.
	RecoveryGeneration uint32
	RecoveryOffset     uint64
}

// Error returns the kind of error and the server's message.
func (e *Error) Error() string { return e.kind.Error() + ": " + e.message }

// Unwrap returns the sentinel error.
func (e *Error) Unwrap() error { return e.kind }

// bufferFullError formats its message on demand, because overload returns one for every append.
type bufferFullError struct {
	log                               string
	limitBytes, clientBytes, logBytes int64
}

func (e *bufferFullError) Error() string {
	return fmt.Sprintf("%v: the client's buffer of %d bytes holds %d, %d of them for log %q",
		ErrBusy, e.limitBytes, e.clientBytes, e.logBytes, e.log)
}

func (*bufferFullError) Unwrap() error { return ErrBusy }

// permanentErrors maps the codes that no retry can change.
var permanentErrors = map[weirv1.ErrorCode]error{
	weirv1.ErrorCode_ERROR_CODE_NOT_FOUND:            ErrNotFound,
	weirv1.ErrorCode_ERROR_CODE_INVALID:              ErrInvalid,
	weirv1.ErrorCode_ERROR_CODE_FAILED_PRECONDITION:  ErrInvalid,
	weirv1.ErrorCode_ERROR_CODE_CONDITION_FAILED:     ErrConditionFailed,
	weirv1.ErrorCode_ERROR_CODE_IDEMPOTENCY_CONFLICT: ErrIdempotencyConflict,
	weirv1.ErrorCode_ERROR_CODE_OFFSET_OUT_OF_RANGE:  ErrOffsetOutOfRange,
	weirv1.ErrorCode_ERROR_CODE_UNAUTHENTICATED:      ErrUnauthenticated,
	weirv1.ErrorCode_ERROR_CODE_PERMISSION_DENIED:    ErrPermissionDenied,
}

func isPermanent(failure *weirv1.Error) bool { return permanentErrors[failure.GetCode()] != nil }

// convertFailure returns the error that the application sees when failure is final.
func convertFailure(failure *weirv1.Error) *Error {
	kind := permanentErrors[failure.Code]
	if failure.Code == weirv1.ErrorCode_ERROR_CODE_BUSY {
		kind = ErrBusy
	} else if kind == nil {
		kind = ErrTimeout
	}
	return &Error{
		kind:        kind,
		message:     failure.Message,
		RetryAfter:  getRetryDelay(failure),
		FirstOffset: failure.FirstOffset,
		NextOffset:  failure.NextOffset,

		OriginalOffset:     failure.OriginalOffset,
		RecoveryGeneration: failure.RecoveryGeneration,
		RecoveryOffset:     failure.RecoveryOffset,
	}
}

func getRetryDelay(failure *weirv1.Error) time.Duration {
	return time.Duration(failure.GetRetryAfterMs()) * time.Millisecond
}

// classifyCallError describes the error of a gRPC call to address. An error that no weir handler
// produced, such as a broken connection, leaves the outcome unknown.
func classifyCallError(address string, err error) *weirv1.Error {
	if failure := weirv1.ExtractError(err); failure != nil {
		return failure
	}
	callStatus := status.Convert(err)
	code := weirv1.ErrorCode_ERROR_CODE_TIMEOUT
	switch callStatus.Code() {
	case codes.Unauthenticated:
		code = weirv1.ErrorCode_ERROR_CODE_UNAUTHENTICATED
	case codes.PermissionDenied:
		code = weirv1.ErrorCode_ERROR_CODE_PERMISSION_DENIED
	case codes.InvalidArgument:
		code = weirv1.ErrorCode_ERROR_CODE_INVALID
	}
	return weirv1.Errorf(code, "%s: %s", address, callStatus.Message())
}

// newTimeoutError names the reason for giving up and the latest failure, which may be nil.
func newTimeoutError(reason error, lastFailure *weirv1.Error) error {
	if lastFailure == nil {
		return fmt.Errorf("%w: %w", ErrTimeout, reason)
	}
	return fmt.Errorf("%w: %w (last failure: %s)", ErrTimeout, reason, lastFailure.Message)
}
