package guards

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/kversion"
	"github.com/twmb/franz-go/pkg/sasl/plain"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/test/virtual"
)

func TestKafkaFetchesKeepTheRateLimitOfTheirToken(t *testing.T) {
	const rateLimit, fetchCount = 10, 40
	runSecuredNode(t, func(t *testing.T, c *virtual.Cluster, n *virtual.Node) {
		consumer := newLimitedConsumer(t, c, n, rateLimit)
		defer consumer.Close()
		startTime := time.Now()
		for range fetchCount {
			consumer.fetchRecords(t)
		}
		require.InDelta(t, (fetchCount-rateLimit)/rateLimit, time.Since(startTime).Seconds(), 0.2)
	})
}

func TestAppendsAndKafkaFetchesOfOneTokenDoNotStarveEachOther(t *testing.T) {
	const rateLimit, fetchCount = 10, 40
	runSecuredNode(t, func(t *testing.T, c *virtual.Cluster, n *virtual.Node) {
		consumer := newLimitedConsumer(t, c, n, rateLimit)
		defer consumer.Close()
		ctx, cancel := context.WithTimeout(virtual.WithToken(t.Context(), consumer.secret), 5*time.Second)
		defer cancel()
		var publisher sync.WaitGroup
		appendCount := 0
		publisher.Go(func() {
			for ctx.Err() == nil {
				if _, err := n.Logs.Append(ctx, newAppend(1)); err == nil {
					appendCount++
				}
				time.Sleep(3 * time.Millisecond)
			}
		})
		startTime := time.Now()
		for range fetchCount {
			consumer.fetchRecords(t)
		}
		duration := time.Since(startTime)
		publisher.Wait()
		require.InDelta(t, (fetchCount-rateLimit)/rateLimit, duration.Seconds(), 0.2)
		require.InDelta(t, 6*rateLimit, appendCount, 2)
	})
}

// limitedConsumer is a Kafka client whose token has a rate limit.
type limitedConsumer struct {
	*kgo.Client
	secret string
}

func newLimitedConsumer(t *testing.T, c *virtual.Cluster, n *virtual.Node, rateLimit uint32) limitedConsumer {
	_, err := n.Logs.Append(t.Context(), newAppend(1))
	require.NoError(t, err)
	token, err := n.Admin.CreateToken(t.Context(), &weirv1.CreateTokenRequest{
		Name: "limited", Grants: []*weirv1.Grant{{Right: weirv1.Right_RIGHT_READ}, {Right: weirv1.Right_RIGHT_APPEND}}, RateLimit: rateLimit,
	})
	require.NoError(t, err)
	versions := kversion.Stable()
	versions.SetMaxKeyVersion(int16(kmsg.Fetch), 12) // Later ones name a topic by its ID.
	consumer, err := kgo.NewClient(kgo.SeedBrokers(n.Settings.KafkaAddress), kgo.Dialer(c.NewKafkaDialer(virtual.ClientHost)),
		kgo.SASL(plain.Auth{User: "weir", Pass: token.Secret}.AsMechanism()), kgo.MaxVersions(versions))
	require.NoError(t, err)
	return limitedConsumer{consumer, token.Secret}
}

func (consumer limitedConsumer) fetchRecords(t *testing.T) {
	request := kmsg.NewPtrFetchRequest()
	request.Topics = []kmsg.FetchRequestTopic{
		{Topic: logName, Partitions: []kmsg.FetchRequestTopicPartition{kmsg.NewFetchRequestTopicPartition()}},
	}
	response, err := request.RequestWith(t.Context(), consumer.SeedBrokers()[0])
	require.NoError(t, err)
	require.NotEmpty(t, response.Topics[0].Partitions[0].RecordBatches)
}
