//go:build !race

package overload

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/test/virtual"
)

// sendFunc sends the append with the given index.
type sendFunc func(ctx context.Context, index int) error

// measureGoodput sends rate appends per second, open loop. Its results are per second of the second half: the acknowledgements,
// and the failures other than BUSY.
func measureGoodput(ctx context.Context, send sendFunc, rate, seconds int) (goodput, unansweredRate int64) {
	duration := time.Duration(seconds) * time.Second
	var acknowledgedCount, unansweredCount atomic.Int64
	startTime := time.Now()
	var calls sync.WaitGroup
	for index := range rate * seconds {
		calls.Go(func() {
			callContext, cancel := context.WithTimeout(ctx, 2*time.Second)
			defer cancel()
			err := send(callContext, index)
			switch elapsed := time.Since(startTime); {
			case elapsed < duration/2 || elapsed >= duration:
			case err == nil:
				acknowledgedCount.Add(1)
			case weirv1.ExtractError(err).GetCode() != weirv1.ErrorCode_ERROR_CODE_BUSY:
				unansweredCount.Add(1)
			}
		})
		time.Sleep(time.Second / time.Duration(rate))
	}
	calls.Wait()
	return 2 * acknowledgedCount.Load() / int64(seconds), 2 * unansweredCount.Load() / int64(seconds)
}

// requireGoodput checks that three times sustainedRate keeps 90% of it, and that at most 1% of the appends get no answer.
func requireGoodput(ctx context.Context, t *testing.T, send sendFunc, sustainedRate, seconds int) {
	for _, rate := range []int{sustainedRate, 3 * sustainedRate} {
		goodput, unansweredRate := measureGoodput(ctx, send, rate, seconds)
		require.Greater(t, goodput, int64(sustainedRate*9/10), "rate=%d", rate)
		require.LessOrEqual(t, unansweredRate, int64(rate/100), "rate=%d", rate)
	}
}

func runSlowNode(t *testing.T, test func(*testing.T, *virtual.Cluster, *virtual.Node)) {
	runLimitedNode(t, func(t *testing.T, c *virtual.Cluster, node *virtual.Node) {
		node.Stop()
		node.CPUSlowdown = 30
		node.Start()
		c.WaitUntilHealthy()
		test(t, c, node)
	})
}

func TestGoodputOfUnaryAppendsSurvivesThreeTimesTheirRate(t *testing.T) {
	const connectionCount, sustainedRate, seconds = 200, 800, 8
	runSlowNode(t, func(t *testing.T, c *virtual.Cluster, node *virtual.Node) {
		ctx := virtual.WithToken(t.Context(), createToken(t, c, "checkout", 0))
		services := make([]weirv1.LogServiceClient, connectionCount)
		for index := range services {
			services[index] = weirv1.NewLogServiceClient(node.Connect(fmt.Sprint("publisher", index)))
			require.NoError(t, appendRecord(ctx, services[index]))
		}
		send := func(ctx context.Context, index int) error { return appendRecord(ctx, services[index%connectionCount]) }
		requireGoodput(ctx, t, send, sustainedRate, seconds)
	})
}

func postRecord(ctx context.Context, client *http.Client, node *virtual.Node) error {
	url := "http://" + node.Settings.HTTPAddress + "/v1/logs/" + tokenTestLog + "/records"
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, strings.NewReader(`{"records":[{}]}`))
	if err != nil {
		return err
	}
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	switch {
	case err != nil || response.StatusCode == http.StatusOK:
		return err
	case response.StatusCode == http.StatusTooManyRequests:
		return &weirv1.Error{Code: weirv1.ErrorCode_ERROR_CODE_BUSY}
	default:
		return errors.New(string(body))
	}
}

// An HTTP/1.1 client opens a connection for each request that finds its others busy, so every wait causes handshakes.
func TestGoodputOfHTTPAppendsSurvivesThreeTimesTheirRate(t *testing.T) {
	const clientCount, sustainedRate, seconds = 100, 400, 12
	runSlowNode(t, func(t *testing.T, c *virtual.Cluster, node *virtual.Node) {
		clients := make([]*http.Client, clientCount)
		for index := range clients {
			clients[index] = c.NewHTTPClient(fmt.Sprint("publisher", index))
			require.NoError(t, postRecord(t.Context(), clients[index], node))
		}
		send := func(ctx context.Context, index int) error { return postRecord(ctx, clients[index%clientCount], node) }
		requireGoodput(t.Context(), t, send, sustainedRate, seconds)
	})
}
