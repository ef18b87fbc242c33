package promises

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/test/fault"
)

// tokenLog is not part of the transcript.
const tokenLog = "tokens"

// createToken returns the secret of a token that may append to tokenLog. A lifetime of 0 is unlimited.
func createToken(r *fault.Run, name string, lifetime time.Duration) string {
	response, err := fault.Call(r, r.Client.Admin().CreateToken, &weirv1.CreateTokenRequest{
		Name: name, LifetimeMs: uint64(lifetime.Milliseconds()), Grants: []*weirv1.Grant{{Right: weirv1.Right_RIGHT_APPEND, LogPrefix: tokenLog}},
	})
	r.CheckError(err, "create the token "+name)
	return response.Secret
}

// checkTokenEnd appends with token through all interfaces, on connections that stay open while endToken ends its validity.
func checkTokenEnd(r *fault.Run, expectation, token string, endToken func()) {
	users := newClients(r, token)
	ctx, cancel := context.WithCancel(r.Context())
	var appenders sync.WaitGroup
	var hasEnded atomic.Bool
	var earlyCount, lateCount, refusalCount atomic.Int64
	for _, via := range []string{viaGo, viaGRPC, viaHTTP, viaKafka} {
		appenders.Go(func() {
			for sleep(ctx, 20*time.Millisecond) {
				isLate := hasEnded.Load()
				switch err := users.appendToTokenLog(ctx, via); {
				case err == nil && isLate:
					lateCount.Add(1)
				case err == nil:
					earlyCount.Add(1)
				case isLate:
					refusalCount.Add(1)
				}
			}
		})
	}
	func() {
		defer appenders.Wait()
		defer cancel()
		endToken()
		hasEnded.Store(true)
		r.Sleep(time.Second)
	}()
	r.Require(lateCount.Load() == 0, expectation, "%d appends acknowledged before; afterwards %d acknowledged and %d failed",
		earlyCount.Load(), lateCount.Load(), refusalCount.Load())
}

func (c *clients) appendToTokenLog(ctx context.Context, via string) error {
	if via != viaKafka {
		_, err := c.getAPI(via).Append(ctx, &weirv1.AppendRequest{Log: tokenLog, Records: []*weirv1.Record{{Value: []byte(via)}}}, failFast)
		return err
	}
	result := make(chan error, 1)
	c.kafkaClient.Produce(ctx, &kgo.Record{Topic: tokenLog, Value: []byte(via)}, func(_ *kgo.Record, err error) { result <- err })
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// checkTokens needs clocks without a step. It returns the secrets of an expired and of a revoked token.
func checkTokens(r *fault.Run) (invalidTokens []string) {
	const lifetime = 2 * time.Second
	expiring := createToken(r, "expiring", lifetime)
	checkTokenEnd(r, "an expired token appends nothing", expiring, func() { r.Sleep(lifetime) })
	revoked := createToken(r, "revoked", 0)
	checkTokenEnd(r, "a revoked token appends nothing", revoked, func() {
		r.Sleep(time.Second)
		response, err := fault.Call(r, r.Client.Admin().RevokeToken, &weirv1.RevokeTokenRequest{Name: "revoked"})
		r.CheckError(err, "revoke the token")
		if len(response.UnconfirmedNodes) > 0 {
			r.Sleep(fault.CallTimeout) // The promise does not cover these nodes until they have the catalog.
		}
	})
	return []string{expiring, revoked}
}
