package compatibility

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/internal/app/config"
	"github.com/saltmarsh/weir/internal/app/devcluster"
	"github.com/saltmarsh/weir/test/process"
)

const (
	defaultBasePort = 20900
	waitTimeout     = 2 * time.Minute
	pollInterval    = 50 * time.Millisecond
	// smallSegmentsArgument determines the group filters that a node writes and uses.
	smallSegmentsArgument = "--segment-bytes=64KiB"
)

// TestMain takes no lock of package machine, because these tests run one nearly idle cluster at a time for minutes.
func TestMain(m *testing.M) { os.Exit(process.RunTests(m.Run)) }

// testCluster is a running cluster and a client of it.
type testCluster struct {
	*client.Client
	t       *testing.T
	cluster *process.Cluster
	ctx     context.Context
}

func startCluster(t *testing.T, options devcluster.Options) *testCluster {
	options.NodeCount, options.BasePort = 3, cmp.Or(options.BasePort, defaultBasePort)
	// The UDP port makes concurrent test processes take turns at the TCP ports.
	var portLock net.PacketConn
	waitUntil(t, func(t *assert.CollectT) {
		var err error
		portLock, err = net.ListenPacket("udp", config.FormatLoopbackAddress(options.BasePort))
		require.NoError(t, err)
	})
	t.Cleanup(func() { _ = portLock.Close() })
	// The low backlog limit causes checkpoints, and keeps the WAL small.
	options.NodeArguments = append(options.NodeArguments, "--fault-injection", "--backlog-limit-bytes=2MiB")
	cluster := process.StartCluster(t, options)
	connected := cluster.NewClient(client.WithCompression(false), client.WithAppendTimeout(waitTimeout), client.WithRequestTimeout(waitTimeout))
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	t.Cleanup(cancel)
	return &testCluster{Client: connected, t: t, ctx: ctx, cluster: cluster}
}

func waitUntil(t *testing.T, check func(*assert.CollectT)) {
	t.Helper()
	require.EventuallyWithT(t, check, waitTimeout, pollInterval)
}

func (c *testCluster) describeLog(t require.TestingT, log string) *weirv1.DescribeLogResponse {
	description, err := c.Admin().DescribeLog(c.ctx, &weirv1.DescribeLogRequest{Name: log})
	require.NoError(t, err)
	return description
}

// contents is what a cluster answers about its stored data. Its JSON form is part of every archive.
type contents struct {
	NodeIDs map[string]uint32
	Tokens  map[string][]string
	Logs    map[string]logContents
}

type logContents struct {
	ID                                               uint64
	ReplicaCount                                     uint32
	RetentionBytes, RetentionMs, IdempotencyWindowMs uint64
	Cursors                                          map[string]uint64
	Records                                          []recordContents
	IsProtected                                      bool
}

type recordContents struct {
	Offset                  uint64
	TimestampUnixNanos      int64
	Key                     []byte
	ValueSHA256             string
	Headers                 []client.Header
	ProducerTimestampUnixMs int64 `json:",omitempty"`
}

func describeRecord(record client.StoredRecord) recordContents {
	result := recordContents{
		Offset: record.Offset, TimestampUnixNanos: record.Timestamp.UnixNano(), Key: append([]byte(nil), record.Key...),
		ValueSHA256: fmt.Sprintf("%x", sha256.Sum256(record.Value)), Headers: record.Headers,
	}
	if record.HasProducerTimestamp {
		result.ProducerTimestampUnixMs = record.ProducerTimestamp.UnixMilli()
	}
	return result
}

func (c *testCluster) readContents() contents {
	result := contents{NodeIDs: map[string]uint32{}, Tokens: map[string][]string{}, Logs: map[string]logContents{}}
	nodes, err := c.Admin().ListNodes(c.ctx, &weirv1.ListNodesRequest{})
	require.NoError(c.t, err)
	for _, node := range nodes.Nodes {
		result.NodeIDs[node.Name] = node.Id
	}
	tokens, err := c.Admin().ListTokens(c.ctx, &weirv1.ListTokensRequest{})
	require.NoError(c.t, err)
	for _, token := range tokens.Tokens {
		for _, grant := range token.Grants {
			result.Tokens[token.Name] = append(result.Tokens[token.Name], grant.Right.String()+":"+grant.LogPrefix)
		}
		if token.ExpiryUnixMs != 0 || token.RateLimit != 0 {
			limits := fmt.Sprintf("expiry_unix_ms=%d rate_limit=%d", token.ExpiryUnixMs, token.RateLimit)
			result.Tokens[token.Name] = append(result.Tokens[token.Name], limits)
		}
	}
	logs, err := c.Admin().ListLogs(c.ctx, &weirv1.ListLogsRequest{})
	require.NoError(c.t, err)
	for _, log := range logs.Logs {
		result.Logs[log.Name] = c.readLog(log)
	}
	return result
}

func (c *testCluster) readLog(log *weirv1.Log) logContents {
	result := logContents{
		ID: log.Id, ReplicaCount: log.ReplicaCount, Cursors: map[string]uint64{}, RetentionBytes: log.Settings.GetRetentionBytes(),
		RetentionMs: log.Settings.GetRetentionMs(), IdempotencyWindowMs: log.Settings.GetIdempotencyWindowMs(),
		IsProtected: log.Settings.GetProtected(),
	}
	cursors, err := c.ListCursors(c.ctx, log.Name)
	require.NoError(c.t, err)
	for _, cursor := range cursors {
		result.Cursors[cursor.Name] = cursor.Offset
	}
	for start := (client.Position{}); ; {
		page, err := c.Read(c.ctx, log.Name, start, 0)
		require.NoError(c.t, err)
		for _, record := range page.Records {
			result.Records = append(result.Records, describeRecord(record))
		}
		if page.NextOffset >= page.EndOffset {
			return result
		}
		start = client.AtOffset(page.NextOffset)
	}
}

// requireEqualReplicas waits until every replica has applied what is committed, and their stored bytes agree.
func (c *testCluster) requireEqualReplicas() {
	waitUntil(c.t, func(t *assert.CollectT) {
		response, err := c.Admin().Verify(c.ctx, &weirv1.VerifyRequest{})
		require.NoError(t, err)
		require.Empty(t, response.Failures)
	})
}
