package kafka

import (
	"encoding/binary"
	"fmt"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/ids"
)

// findPartition returns the log of a partition on which the sender has right.
func (c *call) findPartition(state *catalog.State, right catalog.Right, topic string, index int32) (ids.LogID, error) {
	isAllowed := func(name string) bool { return c.caller.HasRight(right, name) }
	log, err := resolvePartition(state, topic, int(index), isAllowed)
	if err != nil {
		return 0, err
	}
	return log.ID, nil
}

// findTopic returns the log of partition 0 of a topic on which the sender has any right.
func (c *call) findTopic(state *catalog.State, topic string) (*catalog.Log, error) {
	if err := validateTopicName(topic); err != nil {
		return nil, err
	}
	return resolvePartition(state, topic, 0, func(name string) bool { return c.caller.CheckAnyRight(name) == nil })
}

// resolvePartition does not reveal whether a log exists unless isAllowed accepts its name.
func resolvePartition(
	state *catalog.State, topic string, index int, isAllowed func(logName string) bool,
) (*catalog.Log, error) {
	log := state.FindPartition(topic, index)
	switch {
	case log != nil && isAllowed(log.Name):
		return log, nil
	case isAllowed(catalog.FormatPartitionName(topic, index)):
		return nil, kerr.UnknownTopicOrPartition
	default:
		return nil, kerr.TopicAuthorizationFailed
	}
}

func validateTopicName(topic string) error {
	if len(topic) > maxTopicNameBytes {
		return fmt.Errorf("topic name has %d bytes, the limit is %d: %w", len(topic), maxTopicNameBytes, kerr.InvalidTopicException)
	}
	return convertNameError(catalog.ValidateLogName("topic", topic))
}

func convertNameError(err error) error {
	if err != nil {
		return fmt.Errorf("%w: %w", err, kerr.InvalidTopicException)
	}
	return nil
}

// listPartitions returns the logs of a topic by index. A deleted log is nil.
func listPartitions(state *catalog.State, topic string) []*catalog.Log {
	logs := make([]*catalog.Log, state.CountPartitions(topic))
	for index := range logs {
		logs[index] = state.FindPartition(topic, index)
	}
	return logs
}

// encodeTopicID returns the ID of the topic whose partition 0 is first.
func encodeTopicID(first *catalog.Log) (topicID [16]byte) {
	binary.BigEndian.PutUint64(topicID[:], uint64(first.ID))
	return topicID
}

// resolveTopicName returns name or, if that is nil or empty, the name of the sender's topic that has topicID.
func (c *call) resolveTopicName(state *catalog.State, name *string, topicID [16]byte) (string, error) {
	if name != nil && (*name != "" || topicID == [16]byte{}) {
		return *name, nil
	}
	if log := state.Log(ids.LogID(binary.BigEndian.Uint64(topicID[:]))); log != nil && encodeTopicID(log) == topicID {
		topic, _ := log.Partition()
		if first, _ := c.findTopic(state, topic); first == log {
			return topic, nil
		}
	}
	return "", kerr.UnknownTopicID
}
