package topicconfig

import (
	"math"
	"slices"
	"strconv"

	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/record"
)

// Limits is what the configurations of a topic require of a produced batch.
type Limits struct {
	// MaxBatchBytes limits the batch as the producer has sent it.
	MaxBatchBytes int64
	// MaxLagMillis and MaxLeadMillis limit how far a producer's timestamp may be before and after the node's time.
	MaxLagMillis, MaxLeadMillis int64
	// Codec, unless 0, replaces that of the producer. StoresUncompressed excludes it.
	Codec              record.Codec
	StoresUncompressed bool
}

// ParseLimits takes the values that Normalize has returned. It does not allocate.
func ParseLimits(config catalog.KafkaConfig) Limits {
	limits := Limits{MaxBatchBytes: math.MaxInt64, MaxLagMillis: math.MaxInt64, MaxLeadMillis: math.MaxInt64}
	maxDistanceMillis := int64(math.MaxInt64)
	for name, value := range config.All() {
		switch name {
		case CompressionType:
			limits.Codec = record.Codec(max(slices.Index(codecNames, value), 0))
			limits.StoresUncompressed = value == NoCompression
		case MaxMessageBytes:
			limits.MaxBatchBytes = ParseInteger(value)
		case MaxTimestampLag:
			limits.MaxLagMillis = ParseInteger(value)
		case MaxTimestampLead:
			limits.MaxLeadMillis = ParseInteger(value)
		case MaxTimestampDistance:
			maxDistanceMillis = ParseInteger(value)
		}
	}
	// As in Kafka 3, each of the newer configurations overrides the older one.
	if limits.MaxLagMillis == math.MaxInt64 {
		limits.MaxLagMillis = maxDistanceMillis
	}
	if limits.MaxLeadMillis == math.MaxInt64 {
		limits.MaxLeadMillis = maxDistanceMillis
	}
	return limits
}

// ParseInteger takes a value that Normalize has returned for an integer.
func ParseInteger(normalized string) int64 {
	number, _ := strconv.ParseInt(normalized, 10, 64) // Normalize has checked it.
	return number
}
