package kafka

import (
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/server/kafka/topicconfig"
)

// v0.3.0 cannot decode a producer's timestamp or a compressed batch, and knows none of these settings.
func TestClusterVersion3StoresNoKafkaConfig(t *testing.T) {
	const maxAppendBytes = 1 << 20
	server := &Server{config: Config{MaxAppendBytes: maxAppendBytes}}
	state := new(catalog.State).Apply(&catalog.Delta{ClusterVersion: ids.ClusterVersion3})
	log := &catalog.Log{ReplicaCount: 3}
	require.False(t, usesCreateTime(state, log))
	for name, value := range map[string]string{
		topicconfig.TimestampType: topicconfig.CreateTime, topicconfig.CompressionType: "zstd",
		topicconfig.MaxMessageBytes: "1000", topicconfig.MaxTimestampLead: "1000",
	} {
		change := server.newConfigChange(state, log.ReplicaCount)
		change.setConfig(name, &value)
		require.ErrorIs(t, change.err, kerr.InvalidConfig, "name=%s", name)
	}

	change := server.newConfigChange(state, log.ReplicaCount)
	described := map[string]string{}
	for _, config := range listTopicConfigs(state, log, maxAppendBytes) {
		described[config.Name] = *config.Value
		change.setConfig(config.Name, config.Value)
	}
	change.setConfig("segment.ms", new("1000"))
	require.NoError(t, change.err)
	require.Equal(t, topicconfig.LogAppendTime, described[topicconfig.TimestampType])
	require.Nil(t, change.update.KafkaLogAppendTime)
	require.Equal(t, &weirv1.LogSettings{KafkaConfig: map[string]string{}}, change.buildSettings())
}
