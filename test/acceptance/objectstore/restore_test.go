//go:build acceptance

package objectstore

import (
	"context"
	"fmt"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/internal/app/devcluster"
	"github.com/saltmarsh/weir/internal/storage/objectstore/storetest"
	"github.com/saltmarsh/weir/test/process"
	"github.com/saltmarsh/weir/test/virtual"
)

const storeURL = "s3://" + storetest.Bucket + "/restore"

func TestMain(m *testing.M) { os.Exit(process.RunTests(m.Run)) }

type processCluster struct {
	*process.Cluster
	client *client.Client
	t      *testing.T
}

func startCluster(t *testing.T, endpoint, secretKey, keyFile string) *processCluster {
	t.Setenv("AWS_ACCESS_KEY_ID", storetest.AccessKey)
	t.Setenv("AWS_SECRET_ACCESS_KEY", secretKey)
	t.Setenv("AWS_SESSION_TOKEN", "")
	cluster := process.StartCluster(t, devcluster.Options{
		NodeCount: 3, NodeArguments: []string{
			"--object-store=" + storeURL, "--object-store-endpoint=" + endpoint, "--object-store-key-file=" + keyFile, "--segment-bytes=1MiB",
		},
	})
	return &processCluster{Cluster: cluster, client: cluster.NewClient(), t: t}
}

// runCommand returns stdout, or an error with stderr.
func (c *processCluster) runCommand(arguments ...string) (string, error) {
	stdout, _, err := process.Command{Environment: c.ListEnvironment()}.Run(c.t.Context(), arguments...)
	return stdout, err
}

func (c *processCluster) requireCommand(arguments ...string) string {
	output, err := c.runCommand(arguments...)
	require.NoError(c.t, err)
	return output
}

func (c *processCluster) waitForStatus(expected string) {
	require.EventuallyWithT(c.t, func(collector *assert.CollectT) {
		output, _ := c.runCommand("backup", "status")
		assert.Contains(collector, output, expected)
	}, 2*time.Minute, 200*time.Millisecond)
}

func createValue(log string, offset uint64) string { return fmt.Sprintf("%s %01000d", log, offset) }

// startWriters appends createValue to each log until stop, which returns the acknowledged end of each.
func (c *processCluster) startWriters(logs []string) (stop func() map[string]uint64) {
	ctx, cancel := context.WithCancel(c.t.Context())
	var writers sync.WaitGroup
	endOffsets := make([]uint64, len(logs))
	for index, log := range logs {
		writers.Go(func() {
			for offset := &endOffsets[index]; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
				value := createValue(log, *offset)
				batch := client.Batch{Records: []client.Record{{Value: []byte(value)}}, IdempotencyKey: fmt.Sprint(*offset)}
				if _, err := c.client.AppendBatch(ctx, log, batch); err == nil {
					*offset++
				}
			}
		})
	}
	return func() map[string]uint64 {
		cancel()
		writers.Wait()
		result := map[string]uint64{}
		for index, log := range logs {
			result[log] = endOffsets[index]
		}
		return result
	}
}

// The test compares with uploaded_offset and not with 10 s, which depend on the machine's speed.
func TestClusterThatIsDestroyedUnderLoadIsRestoredFromSeaweedFS(t *testing.T) {
	endpoint, keyFile := startSeaweedFS(t), virtual.WriteKeyFile(t, "a")
	source := startCluster(t, endpoint, storetest.SecretKey, keyFile)
	logs := []string{"a", "b", "c", "d"}
	for _, log := range logs {
		source.requireCommand("log", "create", log)
	}
	source.waitForStatus("All reported records are uploaded")
	stop := source.startWriters(logs)
	source.waitForStatus("not uploaded")
	source.requireCommand("backup", "verify")
	source.Nodes[0].Kill()
	source.requireCommand("backup", "verify")
	uploadedOffsets := map[string]uint64{}
	for _, log := range logs {
		description, err := source.client.Admin().DescribeLog(t.Context(), &weirv1.DescribeLogRequest{Name: log})
		require.NoError(t, err)
		uploadedOffsets[log] = description.UploadedOffset
	}
	for _, node := range source.Nodes {
		node.Kill()
		require.NoError(t, os.RemoveAll(node.DataDirectory))
	}
	acknowledgedOffsets := stop()

	for expectedError, cluster := range map[string]*processCluster{
		"access denied":              startCluster(t, endpoint, "wrong", keyFile),
		"encrypted with another key": startCluster(t, endpoint, storetest.SecretKey, virtual.WriteKeyFile(t, "b")),
	} {
		_, err := cluster.runCommand("restore", "--object-store", storeURL, "--yes")
		require.ErrorContains(t, err, expectedError)
		cluster.Stop()
	}

	target := startCluster(t, endpoint, storetest.SecretKey, keyFile)
	require.Contains(t, target.requireCommand("restore", "--object-store", storeURL), "Would restore 4 logs")
	var response weirv1.RestoreResponse
	require.NoError(t, protojson.Unmarshal([]byte(target.requireCommand("restore", "--object-store", storeURL, "--yes", "--json")), &response))
	require.Len(t, response.Logs, len(logs))
	for _, log := range response.Logs {
		require.Positive(t, uploadedOffsets[log.Name])
		require.GreaterOrEqual(t, log.NextOffset, uploadedOffsets[log.Name])
		var expected strings.Builder
		for offset := range log.NextOffset {
			expected.WriteString(createValue(log.Name, offset) + "\n")
		}
		require.True(t, expected.String() == target.requireCommand("read", log.Name), "records of %s", log.Name)
		result, err := target.client.Append(t.Context(), log.Name, client.Record{Value: []byte("next")})
		require.NoError(t, err)
		require.Greater(t, result.Offset, acknowledgedOffsets[log.Name]+1)
	}
	target.requireCommand("verify")
	target.waitForStatus("All reported records are uploaded")
	target.requireCommand("backup", "verify")
}
