package kafka

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/test/virtual"
)

func TestGroupReadsAroundAnUnavailablePartitionAndThenFromItsOffset(t *testing.T) {
	virtual.Run(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		requireCode(t, nil, connectBroker(t, c, c.Nodes[0]).createTopic("single", 1, 1))
		requireCode(t, nil, connectBroker(t, c, c.Nodes[0]).createTopic("replicated", 1, 3))
		publisher := c.NewClient("publisher")
		for _, log := range []string{"single", "replicated"} {
			_, err := publisher.Append(t.Context(), log, client.Record{Value: []byte("consumed")}, client.Record{Value: []byte(log)})
			require.NoError(t, err)
			require.NoError(t, publisher.SetCursor(t.Context(), log, "ledger", 1))
		}
		lost := c.FindLeader("single")
		lost.Kill()
		time.Sleep(3 * time.Second)
		consumer := c.NewKafkaClient("consumer", kgo.ConsumerGroup("ledger"), kgo.ConsumeTopics("single", "replicated"),
			kgo.ConsumeResetOffset(kgo.NewOffset().AtEnd()))
		requireNextValue := func(expected string) {
			ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
			defer cancel()
			fetches := consumer.PollFetches(ctx)
			require.NoError(t, fetches.Err())
			require.Len(t, fetches.Records(), 1)
			require.Equal(t, expected, string(fetches.Records()[0].Value))
		}
		requireNextValue("replicated")
		lost.Start()
		requireNextValue("single")
	})
}
