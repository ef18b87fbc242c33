package weirv1

import (
	"sync/atomic"
	"time"
)

// ProducerRegistrationInterval is the idle time after which a producer registers with the log again. It is half of
// the time after which the log evicts it.
const ProducerRegistrationInterval = 5 * time.Minute

// shortRegistrationInterval replaces ProducerRegistrationInterval while logs are short of memory for producers. Such
// a log keeps a producer for this long and for the default timeout of its next append.
const shortRegistrationInterval = 2 * time.Second

// RegistrationPolicy decides when the producers of one client register. The zero value is ready, and it is safe for
// concurrent use. All times are on one monotonic clock.
type RegistrationPolicy struct {
	shortIntervalEndTime atomic.Int64
}

// RecordEviction reports that a log has evicted a producer whose registration had not ended.
func (p *RegistrationPolicy) RecordEviction(now time.Duration) {
	p.shortIntervalEndTime.Store(int64(now + ProducerRegistrationInterval))
}

// NeedsRegistration reports whether a producer must register before its next append. registeredUntil is the time
// of its last result plus ProducerRegistrationInterval, or zero.
func (p *RegistrationPolicy) NeedsRegistration(now, registeredUntil time.Duration) bool {
	if now < time.Duration(p.shortIntervalEndTime.Load()) {
		registeredUntil -= ProducerRegistrationInterval - shortRegistrationInterval
	}
	return now >= registeredUntil
}

// IsRegistrationResult reports whether failure is the log's answer to an append whose epoch skips FirstSequence.
func IsRegistrationResult(failure *Error) bool {
	return failure.GetCode() == ErrorCode_ERROR_CODE_SEQUENCE_GAP ||
		failure.GetCode() == ErrorCode_ERROR_CODE_PRODUCER_EXPIRED
}

// IsDecision reports whether code is the log's final result for a sequence number, and so for all of its attempts.
func IsDecision(code ErrorCode) bool {
	return code == ErrorCode_ERROR_CODE_CONDITION_FAILED || code == ErrorCode_ERROR_CODE_IDEMPOTENCY_CONFLICT
}
