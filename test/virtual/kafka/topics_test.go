package kafka

import (
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/test/virtual"
)

func TestTopicLifeCycle(t *testing.T) {
	virtual.Run(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		b := connectBroker(t, c, c.Nodes[0])
		listRetentions := func() map[string]uint64 {
			response, err := c.Admin().ListLogs(t.Context(), &weirv1.ListLogsRequest{})
			require.NoError(t, err)
			retentions := map[string]uint64{}
			for _, log := range response.Logs {
				retentions[log.Name] = log.Settings.RetentionMs
			}
			return retentions
		}
		requireCode(t, kerr.InvalidConfig, b.createTopic("a", 2, -1, "cleanup.policy", "compact"))
		requireCode(t, nil, b.createTopic("a", 2, -1, "retention.ms", "5000"))
		requireCode(t, nil, b.createTopic("b", -1, 1))
		requireCode(t, nil, b.extendTopic("a", 3))
		requireCode(t, nil, b.extendTopic("b", 2))
		require.Equal(t, map[string]uint64{"a-0": 5000, "a-1": 5000, "a-2": 5000, "b": 0, "b-1": 0}, listRetentions())
		require.Len(t, b.getMetadata().Topics, 2)
		_, err := c.Admin().CreateLogs(t.Context(), &weirv1.CreateLogsRequest{Names: []string{"a"}})
		require.ErrorContains(t, err, `topic "a" already exists`)

		// Keys keep their partitions when the log of one is deleted.
		_, err = c.Admin().DeleteLog(t.Context(), &weirv1.DeleteLogRequest{Name: "a-1"})
		require.NoError(t, err)
		partitions := b.getMetadata("a").Topics[0].Partitions
		require.Len(t, partitions, 3)
		requireCode(t, kerr.LeaderNotAvailable, partitions[1].ErrorCode)
		requireCode(t, nil, b.deleteTopic("a"))

		b.call(&kmsg.IncrementalAlterConfigsRequest{Resources: []kmsg.IncrementalAlterConfigsRequestResource{{
			ResourceType: kmsg.ConfigResourceTypeTopic, ResourceName: "b",
			Configs: []kmsg.IncrementalAlterConfigsRequestResourceConfig{{Name: "retention.ms", Value: new("7000")}},
		}}})
		require.Equal(t, map[string]uint64{"b": 7000, "b-1": 7000}, listRetentions())
		described := b.call(&kmsg.DescribeConfigsRequest{Resources: []kmsg.DescribeConfigsRequestResource{{
			ResourceType: kmsg.ConfigResourceTypeTopic, ResourceName: "b", ConfigNames: []string{"retention.ms"},
		}}})
		require.Equal(t, "7000", *described.(*kmsg.DescribeConfigsResponse).Resources[0].Configs[0].Value)

		c.CreateLogs(3, "c-1")
		requireCode(t, kerr.InvalidTopicException, b.createTopic("c", 2, 3))
	})
}
