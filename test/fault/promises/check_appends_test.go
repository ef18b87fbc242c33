package promises

import (
	"time"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

// filedKeyAge is the age from which a key is usually in a key file, and not in memory.
const filedKeyAge = 150 * time.Second

func (c *checker) checkAppends() {
	// originals has the first acknowledgement of each idempotency key.
	originals := map[string]appendCall{}
	for _, attempt := range c.appends {
		c.checkExistence(attempt.call)
		switch {
		case attempt.failure == nil:
			c.countCheck("acknowledged records", attempt.call, len(attempt.batch.operations))
		case isUnknownOutcome(attempt.failure):
			c.countCheck("appends with an unknown outcome", attempt.call, 1)
		default:
			c.countCheck("refused appends", attempt.call, 1)
		}
		switch attempt.failure.GetCode() {
		case weirv1.ErrorCode_ERROR_CODE_INVALID, weirv1.ErrorCode_ERROR_CODE_UNAUTHENTICATED, weirv1.ErrorCode_ERROR_CODE_PERMISSION_DENIED,
			weirv1.ErrorCode_ERROR_CODE_FAILED_PRECONDITION, weirv1.ErrorCode_ERROR_CODE_OFFSET_OUT_OF_RANGE:
			c.AddViolation(falseError, "a valid append: %s", attempt.describe())
		}
		if attempt.batch.expectedOffset != nil {
			c.checkCondition(attempt, *attempt.batch.expectedOffset)
		}
		key := attempt.batch.key
		original, isKnown := originals[key]
		if isKnown && !c.isLostBefore(attempt.call, original.offset) {
			c.checkRepeat(attempt, original)
		} else if key != "" && attempt.failure == nil {
			originals[key] = attempt
		}
	}
}

func (c *checker) checkCondition(attempt appendCall, expectedOffset uint64) {
	hasFailed := attempt.failure.GetCode() == weirv1.ErrorCode_ERROR_CODE_CONDITION_FAILED
	if attempt.failure != nil && !hasFailed {
		return
	}
	c.countCheck("conditions", attempt.call, 1)
	if (hasFailed && attempt.failure.NextOffset == expectedOffset) || (!hasFailed && !c.isNextOffset(attempt.call, expectedOffset, attempt.offset)) {
		c.AddViolation(brokenCondition, "expectedOffset=%d offset=%d: %s", expectedOffset, attempt.offset, attempt.describe())
	}
}

// checkRepeat checks an attempt that has ended after the first acknowledgement of its key.
func (c *checker) checkRepeat(attempt, original appendCall) {
	var isCorrect bool
	switch {
	case attempt.failure == nil:
		isCorrect = attempt.batch == original.batch && attempt.offset == original.offset &&
			(attempt.isDuplicate || attempt.startTime < original.endTime)
		c.countCheck("repeated keys", attempt.call, 1)
	case attempt.failure.Code == weirv1.ErrorCode_ERROR_CODE_IDEMPOTENCY_CONFLICT:
		isCorrect = attempt.batch != original.batch && attempt.failure.OriginalOffset == original.offset
		c.countCheck("keys with another payload", attempt.call, 1)
	default:
		return
	}
	if attempt.startTime-original.endTime > filedKeyAge {
		c.countCheck("repeats of old keys", attempt.call, 1)
	}
	if c.isAfterRestore(attempt.call) && !c.isAfterRestore(original.call) {
		c.countCheck("repeats across the restore", attempt.call, 1)
	}
	if !isCorrect {
		c.AddViolation(forgottenKey, "key=%s offset=%d isDuplicate=%t isSamePayload=%t, but offset=%d at %v: %s", attempt.batch.key,
			attempt.offset, attempt.isDuplicate, attempt.batch == original.batch, original.offset, original.endTime, attempt.describe())
	}
}
