package catalog

import (
	"fmt"
	"time"

	"github.com/saltmarsh/weir/internal/core/sequencer"
)

// CheckUnprotected returns an ErrPrecondition that names operation if the log has Settings.IsProtected.
func (l *Log) CheckUnprotected(operation string) error {
	if !l.Settings.IsProtected {
		return nil
	}
	return fmt.Errorf("%w: log %q is protected against %s; 'weir log update --protected=false' removes the protection",
		ErrPrecondition, l.Name, operation)
}

// CheckProtection refuses a delta that deletes a log which is protected in s, lowers its retention, or leaves it one
// replica. A delta that removes the protection can do none of these.
func (s *State) CheckProtection(delta *Delta) error {
	for index := range delta.PutLogs {
		updated := &delta.PutLogs[index]
		var err error
		switch current := s.Log(updated.ID); {
		case current == nil || current.Deleting:
		case updated.Deleting, updated.Closing:
			err = current.CheckUnprotected("deletion")
		case s.FindLoweredRetention(current, updated) != sequencer.Retention{}:
			err = current.CheckUnprotected("a lower retention")
		case updated.ReplicaCount == 1 && current.ReplicaCount > 1:
			err = current.CheckUnprotected("a change to one replica")
		}
		if err != nil {
			return err
		}
	}
	for _, id := range delta.DeleteLogs {
		if current := s.Log(id); current != nil && !current.Deleting && current.Settings.IsProtected {
			return current.CheckUnprotected("deletion")
		}
	}
	return nil
}

// FindLoweredRetention returns those limits of updated that may be stricter than the ones of current. The others are zero.
func (s *State) FindLoweredRetention(current, updated *Log) sequencer.Retention {
	former, next := s.getKnownRetention(current), s.getKnownRetention(updated)
	return sequencer.Retention{
		MaxBytes: selectLoweredLimit(former.MaxBytes, next.MaxBytes), MaxAge: selectLoweredLimit(former.MaxAge, next.MaxAge),
	}
}

// getKnownRetention omits the inherited limits of log, in place of which the log itself may have any higher ones.
func (s *State) getKnownRetention(log *Log) (retention sequencer.Retention) {
	inherited := s.GetInheritedLimits(log)
	if inherited&sequencer.LimitMaxBytes == 0 {
		retention.MaxBytes = log.Settings.RetentionBytes
	}
	if inherited&sequencer.LimitMaxAge == 0 {
		retention.MaxAge = log.Settings.RetentionAge
	}
	return retention
}

// selectLoweredLimit returns updated if it is stricter than current, and otherwise zero, which is no limit.
func selectLoweredLimit[T uint64 | time.Duration](current, updated T) T {
	if current != 0 && updated >= current {
		return 0
	}
	return updated
}
