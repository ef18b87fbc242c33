package topicconfig

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/twmb/franz-go/pkg/kmsg"
)

// The names of the configurations that have an effect, or a default that depends on the cluster.
const (
	CleanupPolicy        = "cleanup.policy"
	CompressionType      = "compression.type"
	MaxMessageBytes      = "max.message.bytes"
	MinInSyncReplicas    = "min.insync.replicas"
	RetentionAge         = "retention.ms"
	RetentionBytes       = "retention.bytes"
	TimestampType        = "message.timestamp.type"
	MaxTimestampLag      = "message.timestamp.before.max.ms"
	MaxTimestampLead     = "message.timestamp.after.max.ms"
	MaxTimestampDistance = "message.timestamp.difference.max.ms"
	Protected            = "weir.protected"
)

// Some values of CompressionType and TimestampType.
const (
	ProducerCompression, NoCompression = "producer", "uncompressed"
	CreateTime, LogAppendTime          = "CreateTime", "LogAppendTime"
)

// Definition describes one configuration.
type Definition struct {
	Type kmsg.ConfigType
	// Default is that of Kafka 4.1, where it is true of weir.
	Default string
	// IsEnforced means that Limits has it, so a cluster that cannot store it must refuse it.
	IsEnforced bool
	// normalize returns the canonical form of a valid value, or else what it expects.
	normalize func(value string) (normalized, expected string)
}

// codecNames is indexed by record.Codec.
var codecNames = []string{NoCompression, "gzip", "snappy", "lz4", "zstd"}

var definitions = map[string]Definition{
	RetentionAge:         defineLong(-1, -1),
	RetentionBytes:       defineLong(-1, math.MinInt64),
	TimestampType:        defineChoice(kmsg.ConfigTypeString, CreateTime, LogAppendTime),
	Protected:            defineBoolean("false", "true"),
	MinInSyncReplicas:    defineInt(2, 1, math.MaxInt32),
	CleanupPolicy:        {Type: kmsg.ConfigTypeList, Default: "delete", normalize: normalizeCleanupPolicy},
	CompressionType:      markEnforced(defineChoice(kmsg.ConfigTypeString, ProducerCompression, codecNames...)),
	MaxMessageBytes:      markEnforced(defineInt(1<<20, 0, math.MaxInt32)),
	MaxTimestampLag:      markEnforced(defineLong(math.MaxInt64, 0)),
	MaxTimestampLead:     markEnforced(defineLong(math.MaxInt64, 0)),
	MaxTimestampDistance: markEnforced(defineLong(math.MaxInt64, 0)),

	// Any other value of these would ask for a feature that weir lacks.
	"unclean.leader.election.enable":          defineBoolean("false"),
	"remote.storage.enable":                   defineBoolean("false"),
	"leader.replication.throttled.replicas":   defineChoice(kmsg.ConfigTypeList, ""),
	"follower.replication.throttled.replicas": defineChoice(kmsg.ConfigTypeList, ""),

	// Every acknowledged record is fsynced.
	"flush.messages": defineLong(math.MaxInt64, 1),
	"flush.ms":       defineLong(math.MaxInt64, 0),

	// These concern Kafka's files. weir's retention does not wait for the end of a segment.
	"segment.bytes":                 defineInt(1<<30, 14, math.MaxInt32),
	"segment.ms":                    defineLong(604_800_000, 1),
	"segment.jitter.ms":             defineLong(0, 0),
	"segment.index.bytes":           defineInt(10<<20, 4, math.MaxInt32),
	"index.interval.bytes":          defineInt(4096, 0, math.MaxInt32),
	"file.delete.delay.ms":          defineLong(60_000, 0),
	"preallocate":                   defineBoolean("false", "true"),
	"message.downconversion.enable": defineBoolean("false", "true"),
	"compression.gzip.level":        defineInt(-1, -1, 9),
	"compression.lz4.level":         defineInt(9, 1, 17),
	"compression.zstd.level":        defineInt(3, -131_072, 22),

	// In Kafka too, these have no effect without compaction or remote storage.
	"delete.retention.ms":          defineLong(86_400_000, 0),
	"min.compaction.lag.ms":        defineLong(0, 0),
	"max.compaction.lag.ms":        defineLong(math.MaxInt64, 1),
	"min.cleanable.dirty.ratio":    {Type: kmsg.ConfigTypeDouble, Default: "0.5", normalize: normalizeRatio},
	"local.retention.ms":           defineLong(-2, -2),
	"local.retention.bytes":        defineLong(-2, -2),
	"remote.log.copy.disable":      defineBoolean("false", "true"),
	"remote.log.delete.on.disable": defineBoolean("false", "true"),
}

// ListNames returns the names of all configurations in order.
func ListNames() []string { return slices.Sorted(maps.Keys(definitions)) }

// Find returns the definition of the configuration name.
func Find(name string) (Definition, error) {
	definition, isFound := definitions[name]
	if !isFound {
		return definition, fmt.Errorf("weir does not support the topic configuration %.100q", name)
	}
	return definition, nil
}

// Normalize returns the canonical form of value, which is short and has no newline, or an error if it is not valid.
func Normalize(name, value string) (string, error) {
	definition, err := Find(name)
	if err != nil {
		return "", err
	}
	normalized, expected := definition.normalize(strings.TrimSpace(value))
	if expected != "" {
		return "", fmt.Errorf("%s=%.100q, expected %s", name, value, expected)
	}
	return normalized, nil
}

func markEnforced(definition Definition) Definition {
	definition.IsEnforced = true
	return definition
}

func defineLong(defaultValue, minValue int64) Definition {
	definition := defineInt(defaultValue, minValue, math.MaxInt64)
	definition.Type = kmsg.ConfigTypeLong
	return definition
}

func defineInt(defaultValue, minValue, maxValue int64) Definition {
	normalize := func(value string) (normalized, expected string) {
		number, err := strconv.ParseInt(value, 10, 64)
		if err != nil || number < minValue || number > maxValue {
			return "", fmt.Sprintf("an integer from %d to %d", minValue, maxValue)
		}
		return strconv.FormatInt(number, 10), ""
	}
	return Definition{Type: kmsg.ConfigTypeInt, Default: strconv.FormatInt(defaultValue, 10), normalize: normalize}
}

func defineBoolean(defaultValue string, others ...string) Definition {
	return defineChoice(kmsg.ConfigTypeBoolean, defaultValue, others...)
}

func defineChoice(configType kmsg.ConfigType, defaultValue string, others ...string) Definition {
	choices := append([]string{defaultValue}, others...)
	normalize := func(value string) (normalized, expected string) {
		index := slices.IndexFunc(choices, func(choice string) bool { return strings.EqualFold(choice, value) })
		if index < 0 {
			return "", fmt.Sprintf("one of %q", choices)
		}
		return choices[index], ""
	}
	return Definition{Type: configType, Default: defaultValue, normalize: normalize}
}

func normalizeCleanupPolicy(value string) (normalized, expected string) {
	for policy := range strings.SplitSeq(value, ",") {
		if !strings.EqualFold(strings.TrimSpace(policy), "delete") {
			return "", "delete: weir does not support compaction"
		}
	}
	return "delete", ""
}

func normalizeRatio(value string) (normalized, expected string) {
	ratio, err := strconv.ParseFloat(value, 64)
	if err != nil || math.IsNaN(ratio) || ratio < 0 || ratio > 1 {
		return "", "a number from 0 to 1"
	}
	return strconv.FormatFloat(ratio, 'g', -1, 64), ""
}
