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
	"github.com/twmb/franz-go/pkg/kgo"
	"google.golang.org/protobuf/proto"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/internal/app/devcluster"
	"github.com/saltmarsh/weir/test/machine"
)

// centuryMs is the duration of everything that expires with the wall clock.
const centuryMs = uint64(100 * 365 * 24 * time.Hour / time.Millisecond)

var (
	releaseName = flag.String("write", "", "release for which TestWriteArchive adds an archive to testdata, such as v0.2.0")
	basePort    = flag.Int("base-port", defaultBasePort, "first of the 12 ports of the cluster that TestWriteArchive writes")
)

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

// waitForFiles waits until a file of node n1 in directory matches each of patterns.
func waitForFiles(t *testing.T, directory string, patterns ...string) {
	for _, pattern := range patterns {
		waitUntil(t, func(t *assert.CollectT) {
			matches, _ := filepath.Glob(filepath.Join(directory, "n1", "node-*", "*", pattern))
			require.NotEmpty(t, matches, pattern)
		})
	}
}

// writeEvictedLog runs the cluster for one log of small segments. The nodes evict a part of its first 16 MiB, which are one
// segment object and one group filter.
func writeEvictedLog(t *testing.T, options devcluster.Options, recorded *answers) {
	options.NodeArguments = append(options.NodeArguments, smallSegmentsArgument, "--local-history-bytes=12MiB")
	c := startCluster(t, options)
	_, err := c.Admin().CreateLogs(c.ctx, &weirv1.CreateLogsRequest{Names: []string{"evicted"}, Settings: &weirv1.LogSettings{Protected: true}})
	require.NoError(t, err)
	recorded.IdempotentAppends = c.appendSamples("applied", "evicted")
	c.appendEncodedBatches("evicted")
	c.fillLog("evicted", 20)
	waitUntil(t, func(t *assert.CollectT) {
		for _, replica := range c.describeLog(t, "evicted").Replicas {
			require.Positive(t, replica.EvictedOffsetCount, "node=%s", replica.Node)
		}
	})
}

// writeOtherLogs runs the cluster with default settings, under which it evicts nothing and open segments get index blocks.
func writeOtherLogs(t *testing.T, options devcluster.Options, recorded *answers) {
	c := startCluster(t, options)
	c.createCatalogEntries()
	recorded.DeletedEndOffsets = c.deleteLog("deleted")
	c.recreateLogs(c.deleteLog("recreated"))
	recorded.IdempotentAppends = append(recorded.IdempotentAppends, c.appendSamples("applied", "orders", "single")...)
	c.appendEncodedBatches("orders")
	c.fillLog("orders", 5)
	c.fillLog("single", 3)
	recorded.IdempotentAppends = append(recorded.IdempotentAppends, c.writeTrimmedLog("trimmed", 6)...)
}

// writeTrimmedLog creates log, and returns appends whose records its retention has removed.
func (c *testCluster) writeTrimmedLog(log string, retentionMebibytes int) []idempotentAppend {
	settings := &weirv1.LogSettings{RetentionBytes: uint64(retentionMebibytes) << 20}
	_, err := c.Admin().CreateLogs(c.ctx, &weirv1.CreateLogsRequest{Names: []string{log}, Settings: settings})
	require.NoError(c.t, err)
	samples := c.appendSamples("applied", log)
	c.fillLog(log, retentionMebibytes+3)
	waitUntil(c.t, func(t *assert.CollectT) {
		require.Greater(t, c.describeLog(t, log).FirstOffset, samples[len(samples)-1].Offset+1)
	})
	// With a higher limit, the build that opens the archive has nothing more to trim.
	_, err = c.Admin().UpdateLog(c.ctx, &weirv1.UpdateLogRequest{Name: log, RetentionBytes: proto.Uint64(1 << 30)})
	require.NoError(c.t, err)
	return samples
}

func writeArchive(t *testing.T, path string) {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, backupKeyFileName), bytes.Repeat([]byte("5a"), 32), 0o600))
	options := devcluster.Options{Directory: directory, BasePort: *basePort, Kafka: true, NodeArguments: listBackupArguments(directory)}
	recorded := answers{BasePort: *basePort}
	require.True(t, t.Run("evicted", func(t *testing.T) { writeEvictedLog(t, options, &recorded) }))
	require.True(t, t.Run("others", func(t *testing.T) { writeOtherLogs(t, options, &recorded) }))

	options.NodeArguments = append(options.NodeArguments, smallSegmentsArgument)
	c := startCluster(t, options)
	// Retention deletes the segment of these samples, so only key files have their keys.
	recorded.IdempotentAppends = append(recorded.IdempotentAppends, c.writeTrimmedLog("filed-keys", 1)...)
	waitForFiles(t, directory, "*.blk", "*.idx", "*.manifest", "*.filter", "*/*.keyindex", "*/*.required")
	c.requireEqualReplicas()
	// The nodes upload only applied records, so the backup ends here.
	c.verifyBackup()
	backup := recorded
	backup.Contents = c.readContents()
	recorded.Backup = &backup

	for _, node := range c.cluster.Nodes {
		_, err := c.Admin().SetFaults(c.ctx, &weirv1.SetFaultsRequest{
			Node: node.Name, Faults: &weirv1.Faults{ApplyBytesPerSecond: proto.Uint64(1)},
		})
		require.NoError(t, err)
	}
	recorded.IdempotentAppends = append(recorded.IdempotentAppends, c.appendSamples("unapplied", "orders", "single")...)
	c.appendEncodedBatches("single")
	recorded.Contents = c.readContents()
	require.Positive(t, recorded.Contents.Logs["trimmed"].Records[0].Offset)
	description := c.describeLog(t, "orders")
	for _, replica := range description.Replicas {
		require.Less(t, replica.AppliedOffset, description.NextOffset, "node=%s", replica.Node)
	}
	for _, node := range c.cluster.Nodes {
		node.Kill()
	}

	// These files hold the paths of the machine that wrote the archive.
	require.NoError(t, os.Remove(filepath.Join(directory, devcluster.ManifestFileName)))
	for _, node := range c.cluster.Nodes {
		require.NoError(t, os.Remove(node.LogPath))
	}
	encoded, err := json.MarshalIndent(recorded, "", " ")
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(directory, answersFileName), encoded, 0o644))
	createArchive(t, path, directory)
}

func (c *testCluster) createCatalogEntries() {
	// No key expires inside an archive, because the window counts only the time for which a log has a leader.
	longWindow := &weirv1.LogSettings{IdempotencyWindowMs: uint64(time.Hour.Milliseconds()), RetentionMs: centuryMs}
	for _, request := range []*weirv1.CreateLogsRequest{
		{Names: []string{"orders", "empty", "deleted", "recreated"}, ReplicaCount: 3, Settings: longWindow},
		{Names: []string{"single"}, ReplicaCount: 1, Settings: longWindow},
	} {
		_, err := c.Admin().CreateLogs(c.ctx, request)
		require.NoError(c.t, err)
	}
	grants := []*weirv1.Grant{{Right: weirv1.Right_RIGHT_READ, LogPrefix: "ord"}, {Right: weirv1.Right_RIGHT_APPEND}}
	for _, request := range []*weirv1.CreateTokenRequest{
		{Name: "ledger", Grants: grants}, {Name: "expiring", Grants: grants, LifetimeMs: centuryMs, RateLimit: 500},
	} {
		_, err := c.Admin().CreateToken(c.ctx, request)
		require.NoError(c.t, err)
	}
}

// deleteLog deletes log after an append, and returns its next offset by name.
func (c *testCluster) deleteLog(log string) (endOffsets map[string]uint64) {
	result, err := c.Append(c.ctx, log, client.Record{Value: []byte("deleted")})
	require.NoError(c.t, err)
	_, err = c.Admin().DeleteLog(c.ctx, &weirv1.DeleteLogRequest{Name: log})
	require.NoError(c.t, err)
	return map[string]uint64{log: result.Offset + 1}
}

// appendEncodedBatches appends a compressed batch of the Go client, and a Kafka batch with producer timestamps for each codec.
func (c *testCluster) appendEncodedBatches(log string) {
	value := bytes.Repeat([]byte("compressible"), 2000)
	formerSizeBytes := c.describeLog(c.t, log).SizeBytes
	_, err := c.cluster.NewClient().Append(c.ctx, log, client.Record{Key: []byte("key-0"), Value: value}, client.Record{Value: value})
	require.NoError(c.t, err)
	for _, codec := range []kgo.CompressionCodec{kgo.GzipCompression(), kgo.SnappyCompression(), kgo.Lz4Compression(), kgo.ZstdCompression()} {
		c.produceBatch(log, codec, value)
	}
	c.produceBatch(log, kgo.NoCompression(), []byte("plain"))
	require.Less(c.t, c.describeLog(c.t, log).SizeBytes-formerSizeBytes, uint64(len(value)), "a batch is stored without its compression")
}

func (c *testCluster) produceBatch(log string, codec kgo.CompressionCodec, value []byte) {
	producer, err := kgo.NewClient(
		kgo.SeedBrokers(c.cluster.KafkaAddresses()...), kgo.DefaultProduceTopic(log), kgo.ProducerBatchCompression(codec))
	require.NoError(c.t, err)
	defer producer.Close()
	require.NoError(c.t, producer.ProduceSync(c.ctx,
		&kgo.Record{Key: []byte("key-1"), Value: value, Timestamp: time.UnixMilli(1_600_000_000_123)},
		&kgo.Record{Key: []byte("key-2"), Value: value, Timestamp: time.UnixMilli(1_599_999_999_000)},
	).FirstErr())
}

// appendSamples sends every kind of client entry to each of logs. label makes their keys and values distinct.
func (c *testCluster) appendSamples(label string, logs ...string) (idempotentAppends []idempotentAppend) {
	for _, log := range logs {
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
	const valueBytes = 512 << 10
	for index := range mebibyteCount << 20 / valueBytes {
		_, err := c.Append(c.ctx, log, client.Record{
			Key: fmt.Appendf(nil, "large-%d", index%10), Value: bytes.Repeat([]byte{byte(index)}, valueBytes),
		})
		require.NoError(c.t, err)
	}
}
