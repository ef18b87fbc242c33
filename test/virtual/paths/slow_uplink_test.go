package paths

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/test/virtual"
	"github.com/saltmarsh/weir/test/virtual/network"
)

func TestLargeAppendIsSentOnceOnASlowLink(t *testing.T) {
	const recordBytes, transferTime = 900_000, 3 * time.Second
	virtual.Run(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(3, testLog)
		limit := network.Conditions{BytesPerSecond: recordBytes / int64(transferTime.Seconds())}
		c.Network.SetInterface("publisher", limit, network.Conditions{})
		publisher := c.NewClient("publisher", client.WithAppendTimeout(transferTime*3/2))
		_, err := publisher.Append(t.Context(), testLog, client.Record{})
		require.NoError(t, err)
		for range 3 {
			_, err := publisher.Append(t.Context(), testLog, client.Record{Value: make([]byte, recordBytes)})
			require.NoError(t, err)
		}
	})
}
