package compatibility

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/internal/app/devcluster"
	"github.com/saltmarsh/weir/test/machine"
)

var releaseName = flag.String("write", "",
	"release for which TestWriteArchive adds an archive to testdata, such as v0.2.0")

// TestWriteArchive writes an archive with the current build and opens it. It keeps the archive only with -write.
func TestWriteArchive(t *testing.T) {
	machine.SkipLongTest(t)
	path := filepath.Join(t.TempDir(), "current.zip")
	if *releaseName != "" {
		path = filepath.Join("testdata", *releaseName+".zip")
	}
	if t.Run("write", func(t *testing.T) { writeArchive(t, path) }) {
		t.Run("open", func(t *testing.T) { checkArchive(t, path) })
	}
}

func writeArchive(t *testing.T, path string) {
	directory := t.TempDir()
	c := startCluster(t, directory)
	c.createCatalogEntries()
	recorded := answers{IdempotentAppends: c.appendSamples("applied")}
	c.fillLog("orders", 5)
	c.fillLog("single", 3)
	c.fillLog("trimmed", 9)
	for _, pattern := range []string{"*.blk", "*.idx"} {
		waitUntil(t, func(t *assert.CollectT) {
			matches, _ := filepath.Glob(filepath.Join(directory, "n1", "node-*", "store", pattern))
			require.NotEmpty(t, matches, pattern)
		})
	}
	waitUntil(t, func(t *assert.CollectT) {
		description, err := c.Admin().DescribeLog(c.ctx, &weirv1.DescribeLogRequest{Name: "trimmed"})
		require.NoError(t, err)
		require.Positive(t, description.FirstOffset)
	})
	// With a higher limit, the build that opens the archive has nothing more to trim.
	_, err := c.Admin().UpdateLog(c.ctx, &weirv1.UpdateLogRequest{
		Name: "trimmed", RetentionBytes: proto.Uint64(1 << 30),
	})
	require.NoError(t, err)
	c.requireEqualReplicas()

	for _, node := range c.nodes {
		_, err := c.Admin().SetFaults(c.ctx, &weirv1.SetFaultsRequest{
			Node: node.Name, Faults: &weirv1.Faults{ApplyBytesPerSecond: proto.Uint64(1)},
		})
		require.NoError(t, err)
	}
	recorded.IdempotentAppends = append(recorded.IdempotentAppends, c.appendSamples("unapplied")...)
	recorded.Contents = c.readContents()
	require.Positive(t, recorded.Contents.Logs["trimmed"].Records[0].Offset)
	description, err := c.Admin().DescribeLog(c.ctx, &weirv1.DescribeLogRequest{Name: "orders"})
	require.NoError(t, err)
	for _, replica := range description.Replicas {
		require.Less(t, replica.AppliedOffset, description.NextOffset, "node=%s", replica.Node)
	}
	for _, node := range c.nodes {
		node.Kill()
	}

	// These files hold the paths of the machine that wrote the archive.
	require.NoError(t, os.Remove(filepath.Join(directory, devcluster.ManifestFileName)))
	for _, node := range c.nodes {
		require.NoError(t, os.Remove(node.LogPath))
	}
	encoded, err := json.MarshalIndent(recorded, "", " ")
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(directory, answersFileName), encoded, 0o644))
	createArchive(t, path, directory)
}

func (c *testCluster) createCatalogEntries() {
	// No key expires inside an archive, because the window counts only the time for which a log has a leader.
	longWindow := &weirv1.LogSettings{
		IdempotencyWindowMs: uint64(time.Hour.Milliseconds()), RetentionMs: uint64((100 * 365 * 24 * time.Hour).Milliseconds()),
	}
	for _, request := range []*weirv1.CreateLogsRequest{
		{Names: []string{"orders", "empty", "deleted"}, ReplicaCount: 3, Settings: longWindow},
		{Names: []string{"single"}, ReplicaCount: 1, Settings: longWindow},
		{Names: []string{"trimmed"}, ReplicaCount: 3, Settings: &weirv1.LogSettings{RetentionBytes: 6 << 20}},
	} {
		_, err := c.Admin().CreateLogs(c.ctx, request)
		require.NoError(c.t, err)
	}
	_, err := c.Append(c.ctx, "deleted", client.Record{Value: []byte("deleted")})
	require.NoError(c.t, err)
	_, err = c.Admin().DeleteLog(c.ctx, &weirv1.DeleteLogRequest{Name: "deleted"})
	require.NoError(c.t, err)
	_, err = c.Admin().CreateToken(c.ctx, &weirv1.CreateTokenRequest{Name: "ledger", Grants: []*weirv1.Grant{
		{Right: weirv1.Right_RIGHT_READ, LogPrefix: "ord"}, {Right: weirv1.Right_RIGHT_APPEND},
	}})
	require.NoError(c.t, err)
}

// appendSamples sends every kind of client entry to two logs. label makes their keys and values distinct.
func (c *testCluster) appendSamples(label string) (idempotentAppends []idempotentAppend) {
	for _, log := range []string{"orders", "single"} {
		for index := range 10 {
			headers := []client.Header{{Key: "trace", Value: []byte{0, 0xff}}, {Key: "trace", Value: []byte(label)}}
			result, err := c.Append(c.ctx, log,
				client.Record{
					Key: fmt.Appendf(nil, "key-%d", index%3), Value: fmt.Appendf(nil, "%s-%d", label, index),
					Headers: headers,
				},
				client.Record{Value: []byte{0, '\r', '\n', 0xff}}, client.Record{})
			require.NoError(c.t, err)
			sample := idempotentAppend{
				Log: log, IdempotencyKey: fmt.Sprintf("%s-%d", label, index), Value: []byte(label),
				Offset: result.Offset + 3,
			}
			batch := sample.createBatch()
			batch.ExpectedOffset = &sample.Offset
			_, err = c.AppendBatch(c.ctx, log, batch)
			require.NoError(c.t, err)
			idempotentAppends = append(idempotentAppends, sample)
		}
		require.NoError(c.t, c.SetCursor(c.ctx, log, label, 7))
		require.NoError(c.t, c.SetCursor(c.ctx, log, "deleted", 1))
		require.NoError(c.t, c.DeleteCursor(c.ctx, log, "deleted"))
	}
	return idempotentAppends
}

func (a idempotentAppend) createBatch() client.Batch {
	return client.Batch{Records: []client.Record{{Value: a.Value}}, IdempotencyKey: a.IdempotencyKey}
}

// fillLog appends records that compress well. More than the backlog limit forces a checkpoint.
func (c *testCluster) fillLog(log string, mebibyteCount int) {
	const valueBytes = 128 << 10
	for index := range mebibyteCount << 20 / valueBytes {
		_, err := c.Append(c.ctx, log, client.Record{
			Key: fmt.Appendf(nil, "large-%d", index%5), Value: bytes.Repeat([]byte{byte(index)}, valueBytes),
		})
		require.NoError(c.t, err)
	}
}
