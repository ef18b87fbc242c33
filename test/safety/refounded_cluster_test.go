package safety

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/internal/app/devcluster"
)

func TestLogIDOfFormerClusterNamesNoLog(t *testing.T) {
	former := startCluster(t, devcluster.Options{NodeCount: 1})
	former.createLogs(former.Nodes[0], nil, "ledger", "payments", "refunds")
	application := former.newClient(client.WithAppendTimeout(callTimeout))
	for _, log := range []string{"ledger", "payments"} {
		_, err := application.Append(t.Context(), log, client.Record{Value: []byte("former")})
		require.NoError(t, err)
	}
	reader := application.NewReader("ledger", client.Position{})
	defer reader.Close()
	_, err := reader.Next(t.Context())
	require.NoError(t, err)
	former.Stop()

	port := netip.MustParseAddrPort(former.Nodes[0].Address).Port()
	current := startCluster(t, devcluster.Options{NodeCount: 1, BasePort: int(port)})
	node := current.Nodes[0]
	for _, log := range []string{"ledger", "refunds", "payments"} {
		current.createLogs(node, nil, log)
	}
	for range 2 {
		_, err = current.appendValue(node, "ledger", "current", callTimeout)
		require.NoError(t, err)
	}

	_, err = application.Append(t.Context(), "payments", client.Record{Value: []byte("current")})
	require.NoError(t, err)
	assert.Empty(t, current.readValues(node, "refunds"))
	assert.Equal(t, []string{"current"}, current.readValues(node, "payments"))
	assert.ErrorIs(t, application.SetCursor(t.Context(), "ledger", "consumer", 1), client.ErrNotFound)
	_, err = reader.Next(current.newAdminContext(10 * time.Second))
	assert.ErrorIs(t, err, client.ErrNotFound)
}
