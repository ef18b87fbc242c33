package weirv1

import "time"

// ProducerRegistrationInterval is the idle time after which a producer registers with the log again. It is half of
// the time after which the log evicts it.
const ProducerRegistrationInterval = 5 * time.Minute

// IsRegistrationResult reports whether failure is the log's answer to an append whose epoch skips FirstSequence.
func IsRegistrationResult(failure *Error) bool {
	return failure.GetCode() == ErrorCode_ERROR_CODE_SEQUENCE_GAP || failure.GetCode() == ErrorCode_ERROR_CODE_PRODUCER_EXPIRED
}
