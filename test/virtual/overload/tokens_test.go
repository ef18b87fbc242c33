package overload

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sasl/plain"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/test/virtual"
)

const tokenTestLog = "payments"

// runLimitedNode runs test on one secured node whose clients share one core.
func runLimitedNode(t *testing.T, test func(*testing.T, *virtual.Cluster, *virtual.Node)) {
	virtual.Run(t, virtual.Options{NodeCount: 1, IsSecure: true}, func(t *testing.T, c *virtual.Cluster) {
		node := c.Nodes[0]
		node.Stop()
		node.HasLimitedCPU = true
		node.Start()
		c.WaitUntilHealthy()
		c.CreateLogs(1, tokenTestLog)
		test(t, c, node)
	})
}

func createToken(t *testing.T, c *virtual.Cluster, name string, rateLimit uint32) (secret string) {
	token, err := c.Admin().CreateToken(t.Context(), &weirv1.CreateTokenRequest{
		Name: name, RateLimit: rateLimit, Grants: []*weirv1.Grant{{Right: weirv1.Right_RIGHT_ADMIN}},
	})
	require.NoError(t, err)
	return token.Secret
}

func appendRecord(ctx context.Context, service weirv1.LogServiceClient) error {
	_, err := service.Append(ctx, &weirv1.AppendRequest{Log: tokenTestLog, Records: []*weirv1.Record{{}}})
	return err
}

func lookUpKey(ctx context.Context, service weirv1.LogServiceClient) error {
	_, err := service.LookupKey(ctx, &weirv1.LookupKeyRequest{Log: tokenTestLog, Key: []byte("key")})
	return err
}

func isBusy(err error) bool {
	return weirv1.ExtractError(err).GetCode() == weirv1.ErrorCode_ERROR_CODE_BUSY
}

func TestFloodOfLookupsIsRefusedAndDelaysNoOtherToken(t *testing.T) {
	const connectionCount, lookupCount = 20, 12_000
	runLimitedNode(t, func(t *testing.T, c *virtual.Cluster, node *virtual.Node) {
		floodContext := virtual.WithToken(t.Context(), createToken(t, c, "flood", 0))
		ctx := virtual.WithToken(t.Context(), createToken(t, c, "checkout", 0))
		service := weirv1.NewLogServiceClient(node.Connect("checkout"))
		measureCalls := func() (maxLatency time.Duration) {
			for range 20 {
				startTime := time.Now()
				require.NoError(t, appendRecord(ctx, service))
				require.NoError(t, lookUpKey(ctx, service))
				maxLatency = max(maxLatency, time.Since(startTime))
			}
			return maxLatency
		}
		measureCalls()
		idleLatency := measureCalls()

		var busyCount, servedCount atomic.Int64
		var lookups sync.WaitGroup
		for index := range connectionCount {
			flooder := weirv1.NewLogServiceClient(node.Connect(fmt.Sprint("flood", index)))
			require.NoError(t, lookUpKey(floodContext, flooder))
			lookups.Go(func() {
				time.Sleep(time.Second)
				for range lookupCount / connectionCount {
					lookups.Go(func() {
						if err := lookUpKey(floodContext, flooder); err == nil {
							servedCount.Add(1)
						} else if isBusy(err) {
							busyCount.Add(1)
						}
					})
				}
			})
		}
		time.Sleep(time.Second + 10*time.Millisecond)
		require.Less(t, measureCalls(), idleLatency+5*time.Millisecond)
		lookups.Wait()
		require.Positive(t, servedCount.Load())
		require.Positive(t, busyCount.Load())
		require.EqualValues(t, lookupCount, servedCount.Load()+busyCount.Load())
		require.NoError(t, lookUpKey(floodContext, service), "the refusals end with the flood")
	})
}

func TestRateLimitOfATokenAppliesOnEveryPath(t *testing.T) {
	const rateLimit, recordCount = 10, 25
	runLimitedNode(t, func(t *testing.T, c *virtual.Cluster, node *virtual.Node) {
		secret := createToken(t, c, "limited", rateLimit)
		node.Stop()
		node.Start()
		c.WaitUntilHealthy()
		ctx := virtual.WithToken(t.Context(), secret)
		service := weirv1.NewLogServiceClient(node.Connect("publisher"))
		acceptedCount := 0
		for _, call := range []func(context.Context, weirv1.LogServiceClient) error{lookUpKey, appendRecord} {
			time.Sleep(time.Second)
			acceptedCount = 0
			startTime := time.Now()
			err := call(ctx, service)
			for ; err == nil && acceptedCount < 10*rateLimit; err = call(ctx, service) {
				acceptedCount++
			}
			require.True(t, isBusy(err), "err=%v", err)
			require.ErrorContains(t, err, "rate limit")
			require.InDelta(t, rateLimit*(1+time.Since(startTime).Seconds()), acceptedCount, 1)
			require.NoError(t, lookUpKey(t.Context(), service), "another token")
		}

		publisher := c.NewClient("publisher", client.WithToken(secret))
		producer, err := kgo.NewClient(kgo.SeedBrokers(node.Settings.KafkaAddress), kgo.Dialer(c.NewKafkaDialer("producer")),
			kgo.SASL(plain.Auth{User: "weir", Pass: secret}.AsMechanism()), kgo.ProducerLinger(0))
		require.NoError(t, err)
		defer producer.Close()
		startTime := time.Now()
		for index := range recordCount {
			result, err := publisher.Append(t.Context(), tokenTestLog, client.Record{})
			require.NoError(t, err)
			require.EqualValues(t, acceptedCount+index, result.Offset, "a refused append was stored")
		}
		require.Greater(t, time.Since(startTime), (recordCount-2)*time.Second/rateLimit)
		startTime = time.Now()
		for index := range recordCount {
			record, err := producer.ProduceSync(t.Context(), &kgo.Record{Topic: tokenTestLog}).First()
			require.NoError(t, err)
			require.EqualValues(t, acceptedCount+recordCount+index, record.Offset)
		}
		require.Greater(t, time.Since(startTime), (recordCount-2)*time.Second/rateLimit)
	})
}
