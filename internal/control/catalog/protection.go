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
// replica. A delta that removes the protection can do none of these, and neither can a new partition of a protected topic.
func (s *State) CheckProtection(delta *Delta) error {
	for index := range delta.PutLogs {
		updated := &delta.PutLogs[index]
		var err error
		switch current := s.Log(updated.ID); {
		case current == nil:
			err = s.checkAddedPartition(updated)
		case current.Deleting:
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

// findProtectedTopic returns partition 0 of the topic of log if that partition is protected, and otherwise nil.
func (s *State) findProtectedTopic(log *Log) *Log {
	topic, _ := log.Partition()
	if first := s.FindPartition(topic, 0); first != nil && first.Settings.IsProtected {
		return first
	}
	return nil
}

// InheritProtection protects log, which is to be created on s, if it joins a protected topic.
func (s *State) InheritProtection(log *Log) {
	log.Settings.IsProtected = log.Settings.IsProtected || s.findProtectedTopic(log) != nil
}

// inheritRetention raises the retention of log, which is to be restored on s, to that of a protected topic that it joins.
func (s *State) inheritRetention(log *Log) {
	if first := s.findProtectedTopic(log); first != nil {
		log.Settings.RetentionBytes = chooseHigherLimit(log.Settings.RetentionBytes, first.Settings.RetentionBytes)
		log.Settings.RetentionAge = chooseHigherLimit(log.Settings.RetentionAge, first.Settings.RetentionAge)
	}
}

// checkAddedPartition refuses a new log that would keep its records less safely than the protected topic that it joins.
func (s *State) checkAddedPartition(log *Log) error {
	switch first := s.findProtectedTopic(log); {
	case first == nil:
		return nil
	case !log.Settings.IsProtected:
		return first.CheckUnprotected("an unprotected partition in its topic")
	case selectLoweredLimit(first.Settings.RetentionBytes, log.Settings.RetentionBytes) != 0,
		selectLoweredLimit(first.Settings.RetentionAge, log.Settings.RetentionAge) != 0:
		return first.CheckUnprotected("a partition with a lower retention in its topic")
	case log.ReplicaCount == 1 && first.ReplicaCount > 1:
		return first.CheckUnprotected("a partition with one replica in its topic")
	default:
		return nil
	}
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
