package safety

import (
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/internal/app/devcluster"
	"github.com/saltmarsh/weir/test/process"
)

func TestOffsetBeyondTheEndIsOutOfRange(t *testing.T) {
	t.Parallel()
	const timeout = 10 * time.Second
	cluster := startCluster(t, devcluster.Options{NodeCount: 3})
	cluster.createLogs(cluster.Nodes[0], nil, "payments")
	consumer := cluster.newClient(client.WithAppendTimeout(callTimeout))
	_, err := consumer.Append(t.Context(), "payments", client.Record{})
	require.NoError(t, err)

	_, err = consumer.Read(t.Context(), "payments", client.AtOffset(1), 0)
	require.NoError(t, err, "the end of the log is a valid offset")
	_, readErr := consumer.Read(t.Context(), "payments", client.AtOffset(2), 0)
	reader := consumer.NewReader("payments", client.AtOffset(2))
	defer reader.Close()
	_, tailErr := reader.Next(cluster.newAdminContext(timeout))
	cursorErr := consumer.SetCursor(t.Context(), "payments", "ledger", 2)
	for call, err := range map[string]error{"Read": readErr, "Next": tailErr, "SetCursor": cursorErr} {
		var refusal *client.Error
		if assert.ErrorIs(t, err, client.ErrOffsetOutOfRange, call) && assert.ErrorAs(t, err, &refusal) {
			assert.EqualValues(t, 1, refusal.NextOffset, call)
		}
	}
	for _, node := range cluster.Nodes {
		_, err = node.FetchHTTP(t.Context(), "/v1/logs/payments/records?from=2")
		assert.ErrorContains(t, err, "400", "node=%s", node.Name)
	}
	output, err := exec.CommandContext(cluster.newAdminContext(timeout), process.BinaryPath,
		"read", "payments", "--from", "2", "--follow", "--servers", cluster.Nodes[0].Address).CombinedOutput()
	require.Error(t, err)
	assert.Contains(t, string(output), "offset=2 is beyond the end of the log")
}

func TestReaderReturnsAllRecordsThatHaveArrived(t *testing.T) {
	t.Parallel()
	const recordCount = 50
	cluster := startCluster(t, devcluster.Options{NodeCount: 1})
	cluster.createLogs(cluster.Nodes[0], nil, "payments")
	consumer := cluster.newClient(client.WithAppendTimeout(callTimeout))
	reader := consumer.NewReader("payments", client.Position{})
	defer reader.Close()
	// The consumer is slower than the publisher: it calls Next once for every five appends.
	readCount := 0
	for index := range recordCount {
		_, err := consumer.Append(t.Context(), "payments", client.Record{})
		require.NoError(t, err)
		time.Sleep(5 * time.Millisecond)
		if index%5 == 0 {
			records, err := reader.Next(t.Context())
			require.NoError(t, err)
			require.EqualValues(t, readCount, records[0].Offset)
			readCount += len(records)
		}
	}
	require.Greater(t, readCount, recordCount/2)
}
