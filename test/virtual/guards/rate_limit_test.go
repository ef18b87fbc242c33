package guards

import (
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
		_, err := n.Logs.Append(t.Context(), newAppend(1))
		require.NoError(t, err)
		token, err := n.Admin.CreateToken(t.Context(), &weirv1.CreateTokenRequest{
			Name: "limited", Grants: []*weirv1.Grant{{Right: weirv1.Right_RIGHT_READ}}, RateLimit: rateLimit,
		})
		require.NoError(t, err)
		versions := kversion.Stable()
		versions.SetMaxKeyVersion(int16(kmsg.Fetch), 12) // Later ones name a topic by its ID.
		consumer, err := kgo.NewClient(kgo.SeedBrokers(n.Settings.KafkaAddress), kgo.Dialer(c.NewKafkaDialer(virtual.ClientHost)),
			kgo.SASL(plain.Auth{User: "weir", Pass: token.Secret}.AsMechanism()), kgo.MaxVersions(versions))
		require.NoError(t, err)
		defer consumer.Close()
		request := kmsg.NewPtrFetchRequest()
		request.Topics = []kmsg.FetchRequestTopic{
			{Topic: logName, Partitions: []kmsg.FetchRequestTopicPartition{kmsg.NewFetchRequestTopicPartition()}},
		}
		startTime := time.Now()
		for range fetchCount {
			response, err := request.RequestWith(t.Context(), consumer.SeedBrokers()[0])
			require.NoError(t, err)
			require.NotEmpty(t, response.Topics[0].Partitions[0].RecordBatches)
		}
		require.InDelta(t, (fetchCount-rateLimit)/rateLimit, time.Since(startTime).Seconds(), 0.2)
	})
}
