package backup

import (
	"context"
	"fmt"
	"maps"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/internal/app/config"
	"github.com/saltmarsh/weir/test/virtual"
)

// maxLoss is the promise of docs/backup.md.
const maxLoss = 10 * time.Second

// runWithBackup seals small segments, and makes objects of 512 KiB.
func runWithBackup(t *testing.T, options virtual.Options, test func(*testing.T, *virtual.Cluster)) {
	t.Parallel()
	options.HasBackup = true
	configure := options.Configure
	options.Configure = func(settings *config.Node) {
		settings.SegmentBytes, settings.MemoryLimit, settings.MaxAppendBytes = 64*config.KiB, 128*config.MiB, 512*config.KiB
		if configure != nil {
			configure(settings)
		}
	}
	virtual.Run(t, options, test)
}

func createValue(log string, number, sizeBytes int) string {
	value := fmt.Sprintf("%s/%d/", log, number)
	return value + strings.Repeat(".", max(sizeBytes-len(value), 0))
}

// appendKeyed uses the beginning of value as the idempotency key.
func appendKeyed(ctx context.Context, c *virtual.Cluster, log, value string) (client.AppendResult, error) {
	return c.Client.AppendBatch(ctx, log, client.Batch{Records: []client.Record{{Value: []byte(value)}}, IdempotencyKey: strings.TrimRight(value, ".")})
}

// appendValues appends the values with the numbers from first up to end.
func appendValues(t *testing.T, c *virtual.Cluster, log string, first, end, sizeBytes int) {
	for number := first; number < end; number++ {
		_, err := appendKeyed(t.Context(), c, log, createValue(log, number, sizeBytes))
		require.NoError(t, err)
	}
}

// acknowledgement is an append of a writer.
type acknowledgement struct {
	log, value string
	offset     uint64
	time       time.Time
}

// startWriters appends to each log ten times a second. stop returns the acknowledged appends, and the number of failed ones.
func startWriters(t *testing.T, c *virtual.Cluster, logs ...string) (stop func() ([]acknowledgement, int)) {
	ctx, cancel := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	var mutex sync.Mutex
	var acknowledgements []acknowledgement
	failedCount := 0
	for _, log := range logs {
		writers.Go(func() {
			for number := 0; ctx.Err() == nil; number++ {
				value := createValue(log, number, 500)
				result, err := appendKeyed(ctx, c, log, value)
				mutex.Lock()
				if err == nil {
					acknowledgements = append(acknowledgements, acknowledgement{log, value, result.Offset, time.Now()})
				} else if ctx.Err() == nil {
					failedCount++
				}
				mutex.Unlock()
				time.Sleep(100 * time.Millisecond)
			}
		})
	}
	return func() ([]acknowledgement, int) {
		cancel()
		writers.Wait()
		return acknowledgements, failedCount
	}
}

// readValues returns the retained values of log by offset.
func readValues(t *testing.T, c *virtual.Cluster, log string) map[uint64]string {
	values := map[uint64]string{}
	for offset := describeLog(t, c, log).FirstOffset; ; {
		page, err := c.Client.Read(t.Context(), log, client.AtOffset(offset), 1000)
		require.NoError(t, err)
		if len(page.Records) == 0 {
			return values
		}
		for _, record := range page.Records {
			values[record.Offset] = string(record.Value)
		}
		offset = page.NextOffset
	}
}

func describeLog(t *testing.T, c *virtual.Cluster, log string) *weirv1.DescribeLogResponse {
	c.FindLeader(log)
	description, err := c.Admin().DescribeLog(t.Context(), &weirv1.DescribeLogRequest{Name: log})
	require.NoError(t, err)
	return description
}

func getStatus(t *testing.T, c *virtual.Cluster) *weirv1.GetBackupStatusResponse {
	status, err := c.Admin().GetBackupStatus(t.Context(), &weirv1.GetBackupStatusRequest{})
	require.NoError(t, err)
	return status
}

func verifyBackup(t *testing.T, c *virtual.Cluster) {
	c.WaitUntil("the cluster has a backup", func(context.Context) error {
		if status := getStatus(t, c); !status.Enabled {
			return fmt.Errorf("%v", status)
		}
		return nil
	})
	response, err := c.Admin().VerifyBackup(t.Context(), &weirv1.VerifyBackupRequest{})
	require.NoError(t, err)
	require.Empty(t, response.Failures)
}

func tryRestore(t *testing.T, c *virtual.Cluster, request *weirv1.RestoreRequest) (*weirv1.RestoreResponse, error) {
	request.ObjectStore, request.Confirm = virtual.ObjectStoreURL, true
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	return c.Admin().Restore(ctx, request)
}

func restore(t *testing.T, c *virtual.Cluster, request *weirv1.RestoreRequest) *weirv1.RestoreResponse {
	response, err := tryRestore(t, c, request)
	require.NoError(t, err)
	require.True(t, response.Restored)
	require.Zero(t, response.FailureCount, "%v", response.Logs)
	return response
}

// selectObjects returns the objects whose keys contain part.
func selectObjects(c *virtual.Cluster, part string) map[string][]byte {
	objects := c.ObjectStore.CopyObjects()
	maps.DeleteFunc(objects, func(key string, _ []byte) bool { return !strings.Contains(key, part) })
	return objects
}

func getClusterID(t *testing.T, c *virtual.Cluster) string {
	status, err := c.Admin().GetStatus(t.Context(), &weirv1.GetStatusRequest{})
	require.NoError(t, err)
	return status.ClusterId
}

func createLog(t *testing.T, c *virtual.Cluster, name string, settings *weirv1.LogSettings) {
	_, err := c.Admin().CreateLogs(t.Context(), &weirv1.CreateLogsRequest{Names: []string{name}, Settings: settings})
	require.NoError(t, err)
}
