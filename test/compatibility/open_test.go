package compatibility

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/internal/app/devcluster"
	"github.com/saltmarsh/weir/test/machine"
)

func TestReleasedDataOpensWhole(t *testing.T) {
	paths, err := filepath.Glob(filepath.Join("testdata", "*.zip"))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) { checkArchive(t, path) })
	}
}

// checkArchive opens the archive once per node. The extracted directories are copies, so each log needs a recovery,
// which keeps the data of only one node.
func checkArchive(t *testing.T, path string) {
	survivors := []string{"n1", "n2", "n3"}
	if !machine.RunsLongTests() {
		survivors = survivors[:1]
	}
	for _, survivor := range survivors {
		t.Run(survivor, func(t *testing.T) { checkSurvivor(t, path, survivor) })
	}
	if directory, expected := extractArchive(t, path); expected.Backup != nil {
		t.Run("restore", func(t *testing.T) { checkRestore(t, directory, *expected.Backup) })
	}
}

// recoverLog continues log from its replica on survivor, or from its only one, once every replica runs.
func (c *testCluster) recoverLog(log, survivor string) {
	waitUntil(c.t, func(t *assert.CollectT) {
		description := c.describeLog(t, log)
		require.Contains(t, description.Problem, "waiting for an operator")
		if len(description.Replicas) == 1 {
			survivor = ""
		}
	})
	_, err := c.Admin().RecoverLog(c.ctx, &weirv1.RecoverLogRequest{Log: log, FromNode: survivor, Confirm: true})
	require.NoError(c.t, err, log)
}

func checkSurvivor(t *testing.T, path, survivor string) {
	directory, expected := extractArchive(t, path)
	if filepath.Base(path) == "v0.1.0.zip" {
		addCursorGrants(expected.Contents.Tokens)
	}

	options := devcluster.Options{Directory: directory, BasePort: expected.BasePort}
	if expected.Backup != nil {
		options.NodeArguments = append(listBackupArguments(directory), smallSegmentsArgument)
	}
	c := startCluster(t, options)
	c.recoverLog("_catalog", survivor)
	for name := range expected.Contents.Logs {
		c.recoverLog(name, survivor)
	}
	c.requireEqualReplicas()
	// Equal node IDs show that no node gave up its directory as damaged.
	c.requireContents(expected.Contents)
	c.waitForConversion()
	c.requireContents(expected.Contents)
	c.requireDuplicates(expected.IdempotentAppends)
	c.recreateLogs(expected.DeletedEndOffsets)
	for name, log := range expected.Contents.Logs {
		var nextOffset uint64
		if len(log.Records) > 0 {
			nextOffset = log.Records[len(log.Records)-1].Offset + 1
		}
		_, err := c.AppendBatch(c.ctx, name, client.Batch{
			Records: []client.Record{{Value: []byte("new")}}, ExpectedOffset: &nextOffset,
		})
		require.NoError(t, err, name)
	}
	c.requireEqualReplicas()
	for _, node := range c.cluster.Nodes {
		metrics, err := node.FetchHTTP(c.ctx, "/metrics")
		require.NoError(t, err)
		require.Contains(t, string(metrics), "\nweir_store_repaired_bytes_total 0\n", node.Name)
	}
}

func (c *testCluster) requireDuplicates(originals []idempotentAppend) {
	for _, original := range originals {
		result, err := c.AppendBatch(c.ctx, original.Log, original.createBatch())
		require.NoError(c.t, err)
		require.Equal(c.t, client.AppendResult{Offset: original.Offset, Duplicate: true}, result, "%+v", original)
	}
}

// recreateLogs creates each log of endOffsets and appends a record, whose offset its predecessor must not have used.
func (c *testCluster) recreateLogs(endOffsets map[string]uint64) {
	for name, endOffset := range endOffsets {
		_, err := c.Admin().CreateLogs(c.ctx, &weirv1.CreateLogsRequest{Names: []string{name}})
		require.NoError(c.t, err)
		result, err := c.Append(c.ctx, name, client.Record{Value: []byte("recreated")})
		require.NoError(c.t, err)
		require.GreaterOrEqual(c.t, result.Offset, endOffset, name)
	}
}

func (c *testCluster) requireContents(expected contents) {
	require.Equal(c.t, expected, c.readContents())
	for name, log := range expected.Logs {
		c.checkIndexes(name, log.Records)
	}
}

func (c *testCluster) waitForConversion() {
	for _, node := range c.cluster.Nodes {
		waitUntil(c.t, func(t *assert.CollectT) {
			metrics, err := node.FetchHTTP(c.ctx, "/metrics")
			require.NoError(t, err)
			require.Regexp(t, "\nweir_store_unconverted_bytes 0\n", string(metrics), node.Name)
		})
	}
}

// addCursorGrants adds the cursor right that each read grant of v0.1.0 included.
func addCursorGrants(grantsByToken map[string][]string) {
	for name, grants := range grantsByToken {
		for _, grant := range grants {
			if prefix, isRead := strings.CutPrefix(grant, "RIGHT_READ:"); isRead {
				grantsByToken[name] = append(grantsByToken[name], "RIGHT_CURSOR:"+prefix)
			}
		}
	}
}

// checkIndexes requires that a read by time, and a lookup of each key, find the expected records.
func (c *testCluster) checkIndexes(log string, records []recordContents) {
	recordsByKey := map[string][]recordContents{}
	for index, record := range records {
		if len(record.Key) > 0 {
			recordsByKey[string(record.Key)] = slices.Insert(recordsByKey[string(record.Key)], 0, record)
		}
		if index == 0 || record.TimestampUnixNanos != records[index-1].TimestampUnixNanos {
			page, err := c.Read(c.ctx, log, client.AtTime(time.Unix(0, record.TimestampUnixNanos)), 1)
			require.NoError(c.t, err)
			require.Len(c.t, page.Records, 1)
			require.Equal(c.t, record, describeRecord(page.Records[0]), log)
		}
	}
	for key, expected := range recordsByKey {
		found, err := c.LookupKey(c.ctx, log, []byte(key), len(expected)+1)
		require.NoError(c.t, err)
		var actual []recordContents
		for _, record := range found {
			actual = append(actual, describeRecord(record))
		}
		require.Equal(c.t, expected, actual, "log=%s key=%s", log, key)
	}
}
