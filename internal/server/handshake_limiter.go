package server

import (
	"context"
	"crypto/tls"
	"fmt"
	"time"

	"golang.org/x/time/rate"
)

const (
	// handshakesPerThread is a rate per second that takes about a quarter of a core, with the kernel's and gRPC's part.
	handshakesPerThread = 200
	// maxHandshakeWait is below the Go client's connect timeout, so that none is computed for a client that has left.
	maxHandshakeWait = 2500 * time.Millisecond
)

// limitHandshakes returns config with a limit on the rate of handshakes. Thousands at once would fill the scheduler's
// queues, so that established clients time out and need handshakes too. config must have GetConfigForClient.
func limitHandshakes(config *tls.Config, threadCount int) *tls.Config {
	ratePerSecond := handshakesPerThread * threadCount
	limiter := rate.NewLimiter(rate.Limit(ratePerSecond), ratePerSecond/4)
	limited := config.Clone()
	limited.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		ctx, cancel := context.WithTimeout(context.Background(), maxHandshakeWait)
		defer cancel()
		if err := limiter.Wait(ctx); err != nil {
			<-ctx.Done() // After a prompt refusal, the client would connect again at once.
			return nil, fmt.Errorf("the limit is %d TLS handshakes per second: %w", ratePerSecond, err)
		}
		return config.GetConfigForClient(hello)
	}
	return limited
}
