package kafka

// This file turns a read that keeps failing into an error that reaches the application. Clients repeat a retriable code without
// a limit, and report nothing.

import (
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/ids"
)

const (
	// lastingFailureDuration exceeds the time of a repair, and of the restart of a node that has the records.
	lastingFailureDuration = 20 * time.Second
	// failureExpiry is Java's default max.poll.interval.ms, the longest pause between two attempts of a group's member.
	failureExpiry   = 5 * time.Minute
	maxFailingReads = 4096
)

// readKey names a read of log from an offset or a timestamp.
type readKey struct {
	log    ids.LogID
	start  int64
	isTime bool
}

type failurePeriod struct{ firstTime, lastTime time.Time }

// readFailureTable has the reads whose last attempt has failed. The zero value is empty.
type readFailureTable struct {
	// hasPeriods spares the reads of a healthy node the mutex.
	hasPeriods atomic.Bool
	mutex      sync.Mutex
	periods    map[readKey]failurePeriod
}

// recordResult reports whether all attempts of key have failed for lastingFailureDuration.
func (t *readFailureTable) recordResult(key readKey, hasFailed bool) (isLasting bool) {
	if !hasFailed && !t.hasPeriods.Load() {
		return false
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	defer func() { t.hasPeriods.Store(len(t.periods) > 0) }()
	if !hasFailed {
		delete(t.periods, key)
		return false
	}
	now := time.Now()
	period, isKnown := t.periods[key]
	if !isKnown || now.Sub(period.lastTime) > failureExpiry {
		maps.DeleteFunc(t.periods, func(_ readKey, other failurePeriod) bool { return now.Sub(other.lastTime) > failureExpiry })
		if len(t.periods) == maxFailingReads {
			return false // The known ones reach their applications first.
		}
		period.firstTime = now
	}
	if t.periods == nil {
		t.periods = map[readKey]failurePeriod{}
	}
	period.lastTime = now
	t.periods[key] = period
	return now.Sub(period.firstTime) >= lastingFailureDuration
}

// escalateReadError takes the result of each read of records at the leader of log, and returns the error to report.
// Clients report POLICY_VIOLATION, whereas franz-go classes CORRUPT_MESSAGE as retriable.
func (s *Server) escalateReadError(log *catalog.Log, key readKey, err error) error {
	refusal := weirv1.ExtractError(err)
	code := refusal.GetCode()
	hasFailed := refusal.AreRecordsUnreadable() || code == weirv1.ErrorCode_ERROR_CODE_TIMEOUT || code == weirv1.ErrorCode_ERROR_CODE_INTERNAL
	if (err != nil && !hasFailed) || !s.readFailures.recordResult(key, hasFailed) {
		return err
	}
	// The response has no field for the reason.
	s.warnings.Do(func() {
		s.config.Logger.Warn("a Kafka consumer cannot read records", "log", log.Name, "start", key.start, "is_time", key.isTime, "error", err)
	})
	return kerr.PolicyViolation
}
