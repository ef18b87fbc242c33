package weirv1

// unreadableRetryAfterMs is the delay before a read of unreadable records is repeated.
const unreadableRetryAfterMs = 100

// NewUnreadableRecordsError returns the error of a leader that cannot read retained records now, because they are damaged or
// only unreachable nodes have them.
func NewUnreadableRecordsError(format string, arguments ...any) *Error {
	err := Errorf(ErrorCode_ERROR_CODE_UNAVAILABLE, format, arguments...)
	err.RetryAfterMs = unreadableRetryAfterMs
	return err
}

// AreRecordsUnreadable reports whether e is such an error. Another node would not do better. e may be nil.
func (e *Error) AreRecordsUnreadable() bool {
	return e.GetCode() == ErrorCode_ERROR_CODE_UNAVAILABLE && e.GetRetryAfterMs() > 0
}
