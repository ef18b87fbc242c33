package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/test/virtual/bubble"
)

// The leader freezes while the session is idle and unwatched. Each kind of call must detect that by itself, well
// before its own stall timeout.
func TestCallOnIdleSessionDetectsFrozenNode(t *testing.T) {
	t.Parallel()
	for name, call := range map[string]func(*testing.T, *client.Client){
		"append": func(t *testing.T, c *client.Client) { require.EqualValues(t, 1, appendValue(t, c, "second")) },
		"read": func(t *testing.T, c *client.Client) {
			_, err := c.Read(t.Context(), testLog, client.Position{}, 1)
			require.NoError(t, err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.RunParallel(t, func(t *testing.T) {
				const silenceTimeout = time.Second
				cluster, c := startCluster(t, client.WithSilenceTimeout(silenceTimeout))
				appendValue(t, c, "first")
				time.Sleep(silenceTimeout / 2)
				cluster.SetFrozen(0, true)
				cluster.SetLeader(testLog, 1)
				startTime := time.Now()
				call(t, c)
				require.Less(t, time.Since(startTime), 2*silenceTimeout)
			})
		})
	}
}
