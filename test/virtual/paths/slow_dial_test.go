package paths

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/internal/sys/timer"
	"github.com/saltmarsh/weir/test/knownbug"
	"github.com/saltmarsh/weir/test/virtual"
)

// A resolver waits 5 s for a name server that is down, and the lookup is part of each dial.
func TestClientConnectsAlthoughEachLookupTakesFiveSeconds(t *testing.T) {
	virtual.Run(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(3, "payments")
		sockets := c.Network.StartProcess("reader")
		defer sockets.Exit()
		readWithLookupTime := func(lookupTime time.Duration) error {
			reader := c.NewClient("unused", client.WithDialer(func(ctx context.Context, address string) (net.Conn, error) {
				if !timer.Wait(ctx, lookupTime) {
					return nil, ctx.Err()
				}
				return sockets.Dial(ctx, address)
			}))
			defer reader.Close()
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			_, err := reader.Read(ctx, "payments", client.Position{}, 1)
			return err
		}
		require.NoError(t, readWithLookupTime(time.Second))
		err := readWithLookupTime(5 * time.Second)
		knownbug.ExpectFailure(t, "slow-dns-client", func(t require.TestingT) { require.NoError(t, err) })
	})
}
