package guards

import (
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kmsg"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/test/virtual"
)

// kafkaClient discards its responses.
type kafkaClient struct {
	connection net.Conn
	isClosed   atomic.Bool
}

func connectKafka(t *testing.T, c *virtual.Cluster, n *virtual.Node, secret string) *kafkaClient {
	connection, err := c.NewKafkaDialer(virtual.ClientHost)(t.Context(), "tcp", n.Settings.KafkaAddress)
	require.NoError(t, err)
	k := &kafkaClient{connection: connection}
	k.sendRequest(&kmsg.SASLHandshakeRequest{Version: 1, Mechanism: "PLAIN"}, 1)
	k.sendRequest(&kmsg.SASLAuthenticateRequest{SASLAuthBytes: []byte("\x00user\x00" + secret)}, 1)
	go func() {
		_, _ = io.Copy(io.Discard, connection)
		k.isClosed.Store(true)
	}()
	return k
}

func (k *kafkaClient) sendRequest(request kmsg.Request, clientIDBytes int) {
	formatter := kmsg.NewRequestFormatter(kmsg.FormatterClientID(strings.Repeat("c", clientIDBytes)))
	_, _ = k.connection.Write(formatter.AppendRequest(nil, request, 1)) // A test checks isClosed.
}

func TestQueuedKafkaRequestsAreCharged(t *testing.T) {
	runSecuredNode(t, func(t *testing.T, c *virtual.Cluster, n *virtual.Node) {
		secret := createToken(t, c, "consumer", weirv1.Right_RIGHT_READ)
		fetch := kmsg.NewPtrFetchRequest()
		fetch.Version, fetch.MinBytes, fetch.MaxWaitMillis = 12, 1, 30_000
		fetch.Topics = []kmsg.FetchRequestTopic{
			{Topic: logName, Partitions: []kmsg.FetchRequestTopicPartition{kmsg.NewFetchRequestTopicPartition()}},
		}
		// Each connection queues 1 MB, and the budget is 2 MiB.
		clients := make([]*kafkaClient, 8)
		for index := range clients {
			client := connectKafka(t, c, n, secret)
			clients[index] = client
			go func() {
				client.sendRequest(fetch, 1)
				for range 31 {
					client.sendRequest(&kmsg.MetadataRequest{Version: 1}, 32_000)
				}
			}()
		}
		time.Sleep(20 * time.Second)
		openCount := 0
		for _, client := range clients {
			if !client.isClosed.Load() {
				openCount++
			}
		}
		require.Contains(t, []int{1, 2}, openCount)
	})
}
