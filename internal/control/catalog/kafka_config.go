package catalog

import (
	"iter"
	"maps"
	"slices"
	"strings"
)

// KafkaConfig has the configurations of a Kafka topic that are no other field of Settings, as sorted lines NAME=VALUE.
// Only partition 0 has them, so that their size does not multiply that of a change of 10,000 partitions.
type KafkaConfig struct{ InternedString }

// NewKafkaConfig omits empty values. No name may contain '=', and no name or value a newline.
func NewKafkaConfig(values map[string]string) KafkaConfig {
	var lines strings.Builder
	for _, name := range slices.Sorted(maps.Keys(values)) {
		if values[name] != "" {
			lines.WriteString(name + "=" + values[name] + "\n")
		}
	}
	return KafkaConfig{InternString(lines.String())}
}

// All yields each name with its value.
func (c KafkaConfig) All() iter.Seq2[string, string] {
	return func(yield func(string, string) bool) {
		for line := range strings.Lines(c.String()) {
			name, value, _ := strings.Cut(strings.TrimSuffix(line, "\n"), "=")
			if !yield(name, value) {
				return
			}
		}
	}
}

// ToMap returns nil if c is empty.
func (c KafkaConfig) ToMap() map[string]string {
	if c.IsEmpty() {
		return nil
	}
	return maps.Collect(c.All())
}
