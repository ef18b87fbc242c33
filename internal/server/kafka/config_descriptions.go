package kafka

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/server/kafka/topicconfig"
)

type configDescription = kmsg.DescribeConfigsResponseResourceConfig

// usesCreateTime reports whether log stores the timestamps of producers.
func usesCreateTime(state *catalog.State, log *catalog.Log) bool {
	return state.ClusterVersion() >= ids.ClusterVersion4 && !log.Settings.UsesLogAppendTime
}

func (s *Server) describeConfigs(
	ctx context.Context, sender *call, request *kmsg.DescribeConfigsRequest,
) *kmsg.DescribeConfigsResponse {
	state, catalogErr := s.fetchLatestCatalog(ctx)
	response := kmsg.NewPtrDescribeConfigsResponse()
	for _, resource := range request.Resources {
		configs, err := s.describeResource(ctx, state, sender, &resource)
		err = cmp.Or(catalogErr, err)
		result := kmsg.DescribeConfigsResponseResource{
			ResourceType: resource.ResourceType, ResourceName: resource.ResourceName,
			ErrorCode: convertError(err), ErrorMessage: describeError(err),
		}
		if err == nil {
			result.Configs = slices.Clone(slices.DeleteFunc(configs, func(config configDescription) bool {
				return len(resource.ConfigNames) > 0 && !slices.Contains(resource.ConfigNames, config.Name)
			}))
		}
		response.Resources = append(response.Resources, result)
	}
	return response
}

func (s *Server) describeResource(
	ctx context.Context, state *catalog.State, sender *call, resource *kmsg.DescribeConfigsRequestResource,
) ([]configDescription, error) {
	switch {
	case resource.ResourceType == kmsg.ConfigResourceTypeTopic:
		first, err := sender.findTopic(state, resource.ResourceName)
		if err != nil {
			return nil, err
		}
		first, err = s.fetchInheritedRetention(ctx, state, sender, first)
		if err != nil {
			return nil, err
		}
		return listTopicConfigs(state, first, s.config.MaxAppendBytes), nil
	case resource.ResourceType != kmsg.ConfigResourceTypeBroker:
		return nil, fmt.Errorf("only topics and brokers have a configuration: %w", kerr.InvalidRequest)
	case resource.ResourceName == "":
		return nil, nil // No default of the cluster can be set.
	case resource.ResourceName != strconv.Itoa(int(s.config.Cluster.NodeID())):
		return nil, fmt.Errorf("this is broker %d, not %.100q: %w", s.config.Cluster.NodeID(), resource.ResourceName, kerr.InvalidRequest)
	default:
		return s.listBrokerConfigs(state), nil
	}
}

// fetchInheritedRetention returns log with the retention that it enforces, which a recovered catalog may have lost.
func (s *Server) fetchInheritedRetention(ctx context.Context, state *catalog.State, sender *call, log *catalog.Log) (*catalog.Log, error) {
	if state.GetInheritedLimits(log)&(sequencer.LimitMaxBytes|sequencer.LimitMaxAge) == 0 {
		return log, nil
	}
	ctx, cancel := sender.beginChange(ctx)
	defer cancel()
	description, err := s.admin.DescribeLog(ctx, &weirv1.DescribeLogRequest{Name: log.Name})
	if err != nil {
		return nil, err
	}
	described := *log
	described.Settings.RetentionBytes = description.Settings.GetRetentionBytes()
	described.Settings.RetentionAge = time.Duration(description.Settings.GetRetentionMs()) * time.Millisecond
	return &described, nil
}

// listBrokerConfigs returns what Kafka's clients and tools ask a broker before they create or use topics.
func (s *Server) listBrokerConfigs(state *catalog.State) (configs []configDescription) {
	addConfig := func(name string, configType kmsg.ConfigType, value any) {
		configs = append(configs, configDescription{
			Name: name, Value: new(fmt.Sprint(value)), ReadOnly: true, Source: kmsg.ConfigSourceStaticBrokerConfig, ConfigType: configType,
		})
	}
	addConfig("auto.create.topics.enable", kmsg.ConfigTypeBoolean, s.config.AutomaticPartitionCount > 0)
	addConfig("broker.id", kmsg.ConfigTypeInt, int(s.config.Cluster.NodeID()))
	addConfig("default.replication.factor", kmsg.ConfigTypeInt, defaultReplicaCount)
	addConfig("delete.topic.enable", kmsg.ConfigTypeBoolean, true)
	for _, names := range [][2]string{
		{"compression.type", topicconfig.CompressionType}, {"log.cleanup.policy", topicconfig.CleanupPolicy},
		{"log.message.timestamp.type", topicconfig.TimestampType}, {"log.retention.bytes", topicconfig.RetentionBytes},
		{"log.retention.ms", topicconfig.RetentionAge}, {"message.max.bytes", topicconfig.MaxMessageBytes},
		{"min.insync.replicas", topicconfig.MinInSyncReplicas},
	} {
		definition, _ := topicconfig.Find(names[1])
		addConfig(names[0], definition.Type, getDefaultConfig(state, names[1], s.config.MaxAppendBytes))
	}
	return configs
}

func getDefaultConfig(state *catalog.State, name string, maxAppendBytes int) string {
	definition, _ := topicconfig.Find(name)
	switch isBelowVersion4 := state.ClusterVersion() < ids.ClusterVersion4; {
	case name == topicconfig.MaxMessageBytes:
		return strconv.Itoa(maxAppendBytes)
	case name == topicconfig.CompressionType && isBelowVersion4:
		return topicconfig.NoCompression
	case name == topicconfig.TimestampType && isBelowVersion4:
		return topicconfig.LogAppendTime
	default:
		return definition.Default
	}
}

// listTopicConfigs describes the topic whose partition 0 is first.
func listTopicConfigs(state *catalog.State, first *catalog.Log, maxAppendBytes int) (configs []configDescription) {
	overrides := collectOverrides(first)
	for _, name := range topicconfig.ListNames() {
		definition, _ := topicconfig.Find(name)
		config := configDescription{
			Name: name, Value: new(overrides[name]), Source: kmsg.ConfigSourceDynamicTopicConfig, ConfigType: definition.Type,
		}
		if *config.Value == "" {
			config.IsDefault, config.Source = true, kmsg.ConfigSourceDefaultConfig
			*config.Value = getDefaultConfig(state, name, maxAppendBytes)
		}
		majority := int64(first.ReplicaCount/2 + 1)
		if name == topicconfig.MinInSyncReplicas && (config.IsDefault || topicconfig.ParseInteger(*config.Value) > majority) {
			*config.Value = strconv.FormatInt(majority, 10)
		}
		configs = append(configs, config)
	}
	return configs
}

// collectOverrides returns the configurations that are set. Another interface may have changed the log's settings since a
// Kafka client stored their values, so the settings decide.
func collectOverrides(first *catalog.Log) map[string]string {
	settings := first.Settings
	overrides := maps.Collect(settings.KafkaConfig.All())
	for name, limit := range map[string]uint64{
		topicconfig.RetentionAge: uint64(settings.RetentionAge.Milliseconds()), topicconfig.RetentionBytes: settings.RetentionBytes,
	} {
		if storedLimit, _ := convertRetention(name, overrides[name]); *storedLimit == limit {
			continue
		}
		overrides[name] = formatRetention(limit)
	}
	overrides[topicconfig.TimestampType], overrides[topicconfig.Protected] = "", ""
	if settings.UsesLogAppendTime {
		overrides[topicconfig.TimestampType] = topicconfig.LogAppendTime
	}
	if settings.IsProtected {
		overrides[topicconfig.Protected] = "true"
	}
	return overrides
}
