package kafka

import (
	"fmt"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/server/kafka/batch"
	"github.com/saltmarsh/weir/internal/server/kafka/topicconfig"
)

func findBatchLimits(state *catalog.State, topic string) topicconfig.Limits {
	var config catalog.KafkaConfig
	if first := state.FindPartition(topic, 0); first != nil {
		config = first.Settings.KafkaConfig
	}
	return topicconfig.ParseLimits(config)
}

// checkTimestampLimits applies to a batch that keeps its producer's timestamps. As in Kafka, a record without one passes.
func checkTimestampLimits(limits *topicconfig.Limits, parsed *batch.Batch, now time.Time) error {
	earliest, latest := parsed.TimeRange()
	switch nowMillis := now.UnixMilli(); {
	case !parsed.KeepsProducerTimes() || earliest > latest:
		return nil
	case nowMillis-earliest > limits.MaxLagMillis:
		return fmt.Errorf("a record's timestamp=%d is more than %s=%d before the node's time=%d: %w",
			earliest, topicconfig.MaxTimestampLag, limits.MaxLagMillis, nowMillis, kerr.InvalidTimestamp)
	case latest-nowMillis > limits.MaxLeadMillis:
		return fmt.Errorf("a record's timestamp=%d is more than %s=%d after the node's time=%d: %w",
			latest, topicconfig.MaxTimestampLead, limits.MaxLeadMillis, nowMillis, kerr.InvalidTimestamp)
	default:
		return nil
	}
}
