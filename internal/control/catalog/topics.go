package catalog

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/saltmarsh/weir/internal/ids"
)

// MaxPartitions is the most partitions that a topic can have.
const MaxPartitions = 10_000

// FormatPartitionName returns the name of a log that is created as a partition of topic.
func FormatPartitionName(topic string, index int) string { return topic + "-" + strconv.Itoa(index) }

// Partition returns the Kafka topic of the log, and its index there. A log that was not created as a partition is
// partition 0 of the topic with its own name.
func (l *Log) Partition() (topic string, index int) {
	separator := strings.LastIndexByte(l.Name, '-')
	if l.PartitionCount == 0 || separator < 0 {
		return l.Name, 0
	}
	index, _ = strconv.Atoi(l.Name[separator+1:]) // AssignPartitions checks the name.
	return l.Name[:separator], index
}

// FindPartition returns the log of a topic's partition, or nil.
func (s *State) FindPartition(topic string, index int) *Log {
	if log := s.LogByName(FormatPartitionName(topic, index)); log != nil && log.PartitionCount > 0 && index >= 0 {
		return log
	}
	if log := s.LogByName(topic); log != nil && log.PartitionCount == 0 && index == 0 && !IsInternalLog(topic) {
		return log
	}
	return nil
}

// CountPartitions returns 0 if topic does not exist. Partitions count once the lowest of those that were added together
// exists, so creating that one last makes the addition atomic. The logs of the others may have been deleted.
func (s *State) CountPartitions(topic string) int {
	count := 0
	for log := s.FindPartition(topic, 0); log != nil; log = s.FindPartition(topic, count) {
		count = int(log.PartitionCount)
		if log.Name == topic {
			count = 1
		}
	}
	return count
}

// AssignPartitions sets the PartitionCount of new logs. It refuses a log that would hide a topic or be hidden by one.
func (s *State) AssignPartitions(logs []Log, partitionCount int) error {
	if partitionCount > MaxPartitions {
		return fmt.Errorf("%w: partition_count=%d, the limit is %d", ErrInvalidArgument, partitionCount, MaxPartitions)
	}
	for logIndex := range logs {
		log := &logs[logIndex]
		log.PartitionCount = int16(partitionCount)
		topic, index := log.Partition()
		if partitionCount > 0 && (index >= partitionCount || log.Name != FormatPartitionName(topic, index)) {
			return fmt.Errorf("%w: log name %q is not TOPIC-INDEX with an index below partition_count=%d",
				ErrInvalidArgument, log.Name, partitionCount)
		}
		if s.FindPartition(topic, index) != nil {
			return fmt.Errorf("topic %q %w", topic, ErrAlreadyExists)
		}
		if leftover := s.FindPartition(topic, max(partitionCount, 1)); leftover != nil {
			return fmt.Errorf("%w: topic %q would adopt the existing log %q; delete that log first",
				ErrPrecondition, topic, leftover.Name)
		}
	}
	return nil
}

// ListTopicLogs returns every log of topic, including those that CountPartitions does not count.
func (s *State) ListTopicLogs(topic string) (logs []*Log) {
	for _, log := range s.Logs() {
		if logTopic, _ := log.Partition(); logTopic == topic {
			logs = append(logs, log)
		}
	}
	return logs
}

// CheckPartitionDeletion returns an ErrPrecondition if CountPartitions needs log to reach another existing partition.
func (s *State) CheckPartitionDeletion(log *Log) error {
	topic, index := log.Partition()
	lastIndex := s.CountPartitions(topic) - 1
	for lastIndex > index && s.FindPartition(topic, lastIndex) == nil {
		lastIndex--
	}
	if lastIndex <= index || s.Apply(&Delta{DeleteLogs: []ids.LogID{log.ID}}).CountPartitions(topic) > lastIndex {
		return nil
	}
	return fmt.Errorf("%w: deleting log %q would hide the partition %q of Kafka topic %q; "+
		"delete the topic, or its higher partitions first",
		ErrPrecondition, log.Name, FormatPartitionName(topic, lastIndex), topic)
}
