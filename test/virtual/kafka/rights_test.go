package kafka

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/test/virtual"
)

func (b broker) authenticate(token string) int16 {
	b.call(&kmsg.SASLHandshakeRequest{Version: 1, Mechanism: "PLAIN"})
	request := &kmsg.SASLAuthenticateRequest{Version: 2, SASLAuthBytes: []byte("\x00user\x00" + token)}
	return b.call(request).(*kmsg.SASLAuthenticateResponse).ErrorCode
}

// connectWithRight uses a new token, named after right, that has it on the logs with the prefix "pay".
func connectWithRight(t *testing.T, c *virtual.Cluster, node *virtual.Node, right weirv1.Right) broker {
	request := &weirv1.CreateTokenRequest{
		Name: right.String(), Grants: []*weirv1.Grant{{Right: right, LogPrefix: "pay"}},
	}
	token, err := c.Admin().CreateToken(t.Context(), request)
	require.NoError(t, err)
	b := connectBroker(t, c, node)
	requireCode(t, nil, b.authenticate(token.Secret))
	return b
}

func TestEveryRequestNeedsAToken(t *testing.T) {
	runWithTopic(t, virtual.Options{IsSecure: true}, func(t *testing.T, c *virtual.Cluster, leader *virtual.Node) {
		b := connectBroker(t, c, leader)
		for _, api := range b.call(&kmsg.ApiVersionsRequest{}).(*kmsg.ApiVersionsResponse).ApiKeys {
			key := kmsg.Key(api.ApiKey)
			if key != kmsg.ApiVersions && key != kmsg.SASLHandshake && key != kmsg.SASLAuthenticate {
				request := key.Request()
				request.SetVersion(api.MaxVersion)
				connectBroker(t, c, leader).requireClosure(request)
			}
		}
		requireCode(t, kerr.SaslAuthenticationFailed, b.authenticate("wrong"))
		b.requireClosure(&kmsg.ApiVersionsRequest{})

		idle := connectBroker(t, c, leader)
		startTime := time.Now()
		require.NoError(t, idle.SetDeadline(startTime.Add(time.Minute)))
		_, _ = io.ReadAll(idle)
		require.Less(t, time.Since(startTime), 11*time.Second)
	})
}

func TestValidationOfAddedPartitionsNeedsTheRightOnExistingOnes(t *testing.T) {
	runWithTopic(t, virtual.Options{IsSecure: true}, func(t *testing.T, c *virtual.Cluster, leader *virtual.Node) {
		token, err := c.Admin().CreateToken(t.Context(), &weirv1.CreateTokenRequest{Name: "other", Grants: []*weirv1.Grant{
			{Right: weirv1.Right_RIGHT_READ, LogPrefix: topicName}, {Right: weirv1.Right_RIGHT_ADMIN, LogPrefix: topicName + "-"},
		}})
		require.NoError(t, err)
		b := connectBroker(t, c, leader)
		requireCode(t, nil, b.authenticate(token.Secret))
		for _, isValidation := range []bool{false, true} {
			response := b.call(&kmsg.CreatePartitionsRequest{
				ValidateOnly: isValidation, Topics: []kmsg.CreatePartitionsRequestTopic{{Topic: topicName, Count: 2}},
			})
			requireCode(t, kerr.TopicAuthorizationFailed, response.(*kmsg.CreatePartitionsResponse).Topics[0].ErrorCode)
		}
	})
}

func TestRights(t *testing.T) {
	runWithTopic(t, virtual.Options{IsSecure: true}, func(t *testing.T, c *virtual.Cluster, leader *virtual.Node) {
		c.CreateLogs(3, "secret")
		denied := kerr.TopicAuthorizationFailed
		writer := connectWithRight(t, c, leader, weirv1.Right_RIGHT_APPEND)
		requireCode(t, nil, writer.produceBatch(newBatch("a")).ErrorCode)
		requireCode(t, denied, writer.fetch(newFetchRequest(topicName, 0)).ErrorCode)
		requireCode(t, denied, writer.listOffset(topicName, -1).ErrorCode)
		requireCode(t, denied, writer.createTopic("payouts", 1, 3))
		requireCode(t, denied, writer.extendTopic(topicName, 2))
		requireCode(t, denied, writer.deleteTopic(topicName))

		reader := connectWithRight(t, c, leader, weirv1.Right_RIGHT_READ)
		require.NotEmpty(t, reader.fetch(newFetchRequest(topicName, 0)).RecordBatches)
		requireCode(t, denied, reader.produceBatch(newBatch("a")).ErrorCode)

		admin := connectWithRight(t, c, leader, weirv1.Right_RIGHT_ADMIN)
		require.Len(t, admin.getMetadata().Topics, 1)
		for _, topic := range []string{"secret", "absent"} {
			requireCode(t, denied, admin.getMetadata(topic).Topics[0].ErrorCode)
			requireCode(t, denied, admin.fetch(newFetchRequest(topic, 0)).ErrorCode)
			requireCode(t, denied, admin.produce(newProduceRequest(topic, 0, nil)).ErrorCode)
			requireCode(t, denied, admin.createTopic(topic, 2, 3))
			requireCode(t, denied, admin.deleteTopic(topic))
		}
		requireCode(t, nil, admin.createTopic("payouts", 2, 3))
		requireCode(t, nil, admin.deleteTopic("payouts"))
	})
}

func TestRevocationEndsConnectionsAndWaitingFetches(t *testing.T) {
	runWithTopic(t, virtual.Options{IsSecure: true}, func(t *testing.T, c *virtual.Cluster, leader *virtual.Node) {
		writer := connectWithRight(t, c, leader, weirv1.Right_RIGHT_APPEND)
		reader := connectWithRight(t, c, leader, weirv1.Right_RIGHT_READ)
		request := newFetchRequest(topicName, 0)
		request.MaxWaitMillis = 30_000
		reader.sendRequest(request)
		time.Sleep(time.Second)
		for _, right := range []weirv1.Right{weirv1.Right_RIGHT_APPEND, weirv1.Right_RIGHT_READ} {
			_, err := c.Admin().RevokeToken(t.Context(), &weirv1.RevokeTokenRequest{Name: right.String()})
			require.NoError(t, err)
		}
		writer.requireClosure(newProduceRequest(topicName, 0, encodeBatch(newBatch("a"))))
		result, err := c.Client.Append(t.Context(), topicName, client.Record{})
		require.NoError(t, err)
		require.Zero(t, result.Offset)
		_, err = reader.receiveResponse(request)
		require.Error(t, err)
	})
}

// KafkaJS takes any failure of SaslAuthenticate, even a disconnection, as permanent.
func TestUncheckedTokenIsAnsweredAndGainsNoRight(t *testing.T) {
	runWithTopic(t, virtual.Options{IsSecure: true}, func(t *testing.T, c *virtual.Cluster, leader *virtual.Node) {
		c.Isolate(leader)
		time.Sleep(4 * time.Second)
		for _, api := range connectBroker(t, c, leader).call(&kmsg.ApiVersionsRequest{}).(*kmsg.ApiVersionsResponse).ApiKeys {
			b := connectBroker(t, c, leader)
			requireCode(t, nil, b.authenticate("unchecked"))
			request := kmsg.Key(api.ApiKey).Request()
			request.SetVersion(api.MaxVersion)
			b.requireClosure(request)
		}

		idle := connectBroker(t, c, leader)
		startTime := time.Now()
		requireCode(t, nil, idle.authenticate("unchecked"))
		require.NoError(t, idle.SetDeadline(startTime.Add(time.Minute)))
		_, _ = io.ReadAll(idle)
		require.Less(t, time.Since(startTime), 11*time.Second)
	})
}
