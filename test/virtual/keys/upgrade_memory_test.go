//go:build !race

package keys

import (
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/internal/app/config"
	"github.com/saltmarsh/weir/internal/app/loadgen"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/test/virtual"
)

// The share of recent keys is 6 MiB, of which one log may hold 98,000 keys. The load has 150,000.
func TestKeysUseTheMemoryOfKeyFiltersUntilClusterVersion4(t *testing.T) {
	t.Parallel()
	var isUpgraded atomic.Bool
	options := virtual.Options{
		NodeCount: 1,
		Configure: func(settings *config.Node) {
			settings.MemoryLimit, settings.MaxAppendBytes = 128*config.MiB, 256*config.KiB
		},
		GetVersionLimit: func() ids.ClusterVersion {
			if isUpgraded.Load() {
				return ids.ClusterVersion4
			}
			return ids.ClusterVersion3
		},
	}
	virtual.Run(t, options, func(t *testing.T, c *virtual.Cluster) {
		sender := c.NewClient(virtual.ClientHost, client.WithoutRetries())
		load := loadgen.Config{Logs: 1, Replicas: 1, Rate: 10_000, RecordBytes: 16, Duration: 15 * time.Second, IdempotencyKeys: true}
		result := c.StartLoadFrom(sender, load)()
		require.Zero(t, result.CountMissed(), result.FirstError)

		isUpgraded.Store(true)
		load.Rate, load.Duration = 20, 70*time.Second
		result = c.StartLoadFrom(sender, load)()
		require.Zero(t, result.CountMissed(), result.FirstError)
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+c.Nodes[0].Settings.HTTPAddress+"/metrics", nil)
		require.NoError(t, err)
		response, err := c.NewHTTPClient(virtual.OperatorHost).Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		metrics, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.Contains(t, string(metrics), `weir_state_budget_bytes{state="idempotency-keys"} 6.291456e+06`)
	})
}
