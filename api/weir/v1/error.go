package weirv1

import (
	"errors"
	"fmt"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// grpcCodes also fixes the HTTP statuses, which the gateway derives from gRPC codes.
var grpcCodes = map[ErrorCode]codes.Code{
	ErrorCode_ERROR_CODE_BUSY:                 codes.ResourceExhausted,
	ErrorCode_ERROR_CODE_TIMEOUT:              codes.DeadlineExceeded,
	ErrorCode_ERROR_CODE_NOT_LEADER:           codes.Unavailable,
	ErrorCode_ERROR_CODE_NOT_FOUND:            codes.NotFound,
	ErrorCode_ERROR_CODE_INVALID:              codes.InvalidArgument,
	ErrorCode_ERROR_CODE_CONDITION_FAILED:     codes.Aborted,
	ErrorCode_ERROR_CODE_IDEMPOTENCY_CONFLICT: codes.AlreadyExists,
	ErrorCode_ERROR_CODE_SEQUENCE_GAP:         codes.Aborted,
	ErrorCode_ERROR_CODE_PRODUCER_FENCED:      codes.Aborted,
	ErrorCode_ERROR_CODE_PRODUCER_EXPIRED:     codes.Aborted,
	ErrorCode_ERROR_CODE_OFFSET_OUT_OF_RANGE:  codes.OutOfRange,
	ErrorCode_ERROR_CODE_UNAVAILABLE:          codes.Unavailable,
	ErrorCode_ERROR_CODE_ALREADY_EXISTS:       codes.AlreadyExists,
	ErrorCode_ERROR_CODE_UNAUTHENTICATED:      codes.Unauthenticated,
	ErrorCode_ERROR_CODE_PERMISSION_DENIED:    codes.PermissionDenied,
	ErrorCode_ERROR_CODE_FAILED_PRECONDITION:  codes.FailedPrecondition,
	ErrorCode_ERROR_CODE_INTERNAL:             codes.Internal,
}

// Errorf returns an Error with a formatted message. A gRPC handler can return it as its error.
func Errorf(code ErrorCode, format string, arguments ...any) *Error {
	return &Error{Code: code, Message: strings.ToValidUTF8(fmt.Sprintf(format, arguments...), "\uFFFD")}
}

// Error returns the message.
func (x *Error) Error() string { return x.GetMessage() }

// GRPCStatus returns the status that gRPC sends for x, with x as its detail.
func (x *Error) GRPCStatus() *status.Status {
	code, ok := grpcCodes[x.GetCode()]
	if !ok {
		code = codes.Unknown
	}
	plain := status.New(code, x.GetMessage())
	detailed, err := plain.WithDetails(x)
	if err != nil {
		return plain
	}
	return detailed
}

// ExtractError returns the Error that err wraps or carries as a gRPC status detail. It returns nil for
// any other error, such as a broken connection.
func ExtractError(err error) *Error {
	if direct, ok := errors.AsType[*Error](err); ok {
		return direct
	}
	for _, detail := range status.Convert(err).Details() {
		if carried, ok := detail.(*Error); ok {
			return carried
		}
	}
	return nil
}

// IsAbsence reports whether e, which may be nil, is a NOT_FOUND that does not merely refuse an offset of a deleted log.
func (e *Error) IsAbsence() bool {
	return e.GetCode() == ErrorCode_ERROR_CODE_NOT_FOUND && e.GetFirstOffset() == 0
}
