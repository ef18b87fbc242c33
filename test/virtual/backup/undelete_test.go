package backup

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kmsg"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/internal/app/config"
	"github.com/saltmarsh/weir/internal/storage/objectstore/storetest"
	"github.com/saltmarsh/weir/test/virtual"
)

func tryDelete(t *testing.T, c *virtual.Cluster, request *weirv1.DeleteLogRequest) error {
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	_, err := c.Admin().DeleteLog(ctx, request)
	require.NoError(t, ctx.Err(), "the deletion hangs")
	return err
}

func tryUndelete(t *testing.T, c *virtual.Cluster, request *weirv1.UndeleteLogRequest) (*weirv1.UndeleteLogResponse, error) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	return c.Admin().UndeleteLog(ctx, request)
}

func undeleteWhole(t *testing.T, c *virtual.Cluster, request *weirv1.UndeleteLogRequest) *weirv1.UndeleteLogResponse {
	response, err := tryUndelete(t, c, request)
	require.NoError(t, err)
	require.True(t, response.Whole)
	require.Empty(t, response.Warnings)
	return response
}

func TestLogThatIsDeletedUnderLoadIsUndeletedWhole(t *testing.T) {
	runWithBackup(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		verifyBackup(t, c)
		createLog(t, c, "log", &weirv1.LogSettings{RetentionBytes: 1 << 30, IdempotencyWindowMs: 3_600_000})
		stop := startWriters(t, c, "log")
		time.Sleep(7 * time.Second)
		require.NoError(t, c.Client.SetCursor(t.Context(), "log", "consumer", 50))
		settings := describeLog(t, c, "log").Settings
		startTime := time.Now()
		require.NoError(t, tryDelete(t, c, &weirv1.DeleteLogRequest{Name: "log"}))
		require.Less(t, time.Since(startTime), time.Second)
		acknowledgements, _ := stop()

		response := undeleteWhole(t, c, &weirv1.UndeleteLogRequest{Name: "log"})
		values := readValues(t, c, "log")
		for _, acknowledged := range acknowledgements {
			require.Equal(t, acknowledged.value, values[acknowledged.offset])
		}
		require.Equal(t, settings.String(), describeLog(t, c, "log").Settings.String())
		cursor, err := c.Client.GetCursor(t.Context(), "log", "consumer")
		require.NoError(t, err)
		require.EqualValues(t, 50, cursor.Offset)
		last := acknowledgements[len(acknowledgements)-1]
		result, err := appendKeyed(t.Context(), c, "log", last.value)
		require.NoError(t, err)
		require.True(t, result.Duplicate)
		result, err = appendKeyed(t.Context(), c, "log", "later")
		require.NoError(t, err)
		require.Equal(t, response.Log.NextOffset, result.Offset)
		page, err := c.Client.Read(t.Context(), "log", client.AtOffset(response.Log.NextOffset), 10)
		require.NoError(t, err)
		require.Len(t, page.Records, 1)
		c.VerifyReplicas()
		verifyBackup(t, c)
	})
}

func TestUndeleteUsesNoOffsetOfALaterLogOfThatName(t *testing.T) {
	runWithBackup(t, virtual.Options{NodeCount: 1}, func(t *testing.T, c *virtual.Cluster) {
		verifyBackup(t, c)
		var contents []map[uint64]string
		for round := range 2 {
			c.CreateLogs(1, "log")
			appendValues(t, c, "log", round*10, round*10+10, 100)
			contents = append(contents, readValues(t, c, "log"))
			if round == 1 {
				_, err := tryUndelete(t, c, &weirv1.UndeleteLogRequest{Name: "log"})
				require.ErrorContains(t, err, "--as")
			}
			require.NoError(t, tryDelete(t, c, &weirv1.DeleteLogRequest{Name: "log"}))
		}
		response := undeleteWhole(t, c, &weirv1.UndeleteLogRequest{Name: "log", NewName: "second"})
		require.Equal(t, contents[1], readValues(t, c, "second"))
		require.Len(t, response.OtherDeletedLogIds, 1)
		undeleteWhole(t, c, &weirv1.UndeleteLogRequest{Name: "log", LogId: response.OtherDeletedLogIds[0]})
		require.Equal(t, contents[0], readValues(t, c, "log"))
		result, err := appendKeyed(t.Context(), c, "log", "later")
		require.NoError(t, err)
		require.Greater(t, result.Offset, response.Log.NextOffset)
	})
}

func TestDeletionKeepsWhatTheObjectStoreDoesNotTake(t *testing.T) {
	runWithBackup(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(3, "kept", "skipped")
		appendValues(t, c, "skipped", 0, 10, 100)
		verifyBackup(t, c)
		c.ObjectStore.SetFault(storetest.Hang)
		require.ErrorContains(t, tryDelete(t, c, &weirv1.DeleteLogRequest{Name: "kept"}), "was not deleted")
		appendValues(t, c, "kept", 0, 10, 100)
		values := readValues(t, c, "kept")

		// The store fails after the deletion has begun.
		c.ObjectStore.SetFault(failRequests("/segments/", "/tails/"))
		appendValues(t, c, "skipped", 10, 20, 100)
		for _, name := range []string{"kept", "skipped"} {
			require.ErrorContains(t, tryDelete(t, c, &weirv1.DeleteLogRequest{Name: name}), "has begun")
		}
		require.NoError(t, tryDelete(t, c, &weirv1.DeleteLogRequest{Name: "skipped", SkipUpload: true}))
		c.FindLeader("kept").Kill()
		time.Sleep(5 * time.Second)
		_, err := appendKeyed(t.Context(), c, "kept", "late")
		require.ErrorContains(t, err, "being deleted")
		for _, node := range c.Nodes {
			if !node.IsRunning() {
				node.Start()
			}
		}

		c.ObjectStore.SetFault(storetest.Forward)
		c.WaitUntil("the log is undeleted", func(context.Context) error {
			_, err := tryUndelete(t, c, &weirv1.UndeleteLogRequest{Name: "kept"})
			return err
		})
		require.Equal(t, values, readValues(t, c, "kept"))
		response, err := tryUndelete(t, c, &weirv1.UndeleteLogRequest{Name: "skipped"})
		require.NoError(t, err)
		require.False(t, response.Whole)
		require.NotEmpty(t, response.Warnings)
		result, err := appendKeyed(t.Context(), c, "skipped", "later")
		require.NoError(t, err)
		require.Greater(t, result.Offset, uint64(20))
	})
}

// failRequests refuses the requests whose paths contain one of parts.
func failRequests(parts ...string) storetest.Fault {
	return func(writer http.ResponseWriter, request *http.Request, upstream http.Handler) {
		fault := storetest.Fault(storetest.Forward)
		if slices.ContainsFunc(parts, func(part string) bool { return strings.Contains(request.URL.Path, part) }) {
			fault = storetest.Reject(http.StatusServiceUnavailable, "SlowDown")
		}
		fault(writer, request, upstream)
	}
}

func TestDeletionOnFullDisksUploadsTheRecordsThatAreNotApplied(t *testing.T) {
	options := virtual.Options{Configure: func(settings *config.Node) { settings.FaultInjection = true }}
	runWithBackup(t, options, func(t *testing.T, c *virtual.Cluster) {
		setFaults := func(faults *weirv1.Faults) {
			for _, node := range c.Nodes {
				_, err := node.Admin.SetFaults(t.Context(), &weirv1.SetFaultsRequest{Node: node.Name, Faults: faults})
				require.NoError(t, err)
			}
		}
		c.CreateLogs(3, "log")
		verifyBackup(t, c)
		setFaults(&weirv1.Faults{ApplyBytesPerSecond: new(uint64(1000))})
		appendValues(t, c, "log", 0, 20, 50_000)
		values := readValues(t, c, "log")
		setFaults(&weirv1.Faults{DiskFull: new(true)})
		require.NoError(t, tryDelete(t, c, &weirv1.DeleteLogRequest{Name: "log"}))
		setFaults(&weirv1.Faults{DiskFull: new(false), ApplyBytesPerSecond: new(uint64(0))})
		c.WaitUntilHealthy()
		undeleteWhole(t, c, &weirv1.UndeleteLogRequest{Name: "log"})
		require.Equal(t, values, readValues(t, c, "log"))
	})
}

func TestLogThatNoCatalogObjectHasLeavesTheStoreAfterTheRestoreWindow(t *testing.T) {
	const window = 2 * time.Hour
	options := virtual.Options{NodeCount: 1, Configure: func(settings *config.Node) { settings.ObjectStore.RestoreWindow = window }}
	runWithBackup(t, options, func(t *testing.T, c *virtual.Cluster) {
		verifyBackup(t, c)
		c.ObjectStore.SetFault(failRequests("/catalogs/"))
		c.CreateLogs(1, "log")
		appendValues(t, c, "log", 0, 10, 100)
		directory := formatSegmentDirectory(t, c, "log")
		require.NoError(t, tryDelete(t, c, &weirv1.DeleteLogRequest{Name: "log"}))
		c.ObjectStore.SetFault(storetest.Forward)
		time.Sleep(3 * maxLoss)

		collectAfter(c, window/2)
		undeleteWhole(t, c, &weirv1.UndeleteLogRequest{Name: "log"})
		verifyBackup(t, c)
		collectAfter(c, window)
		require.Empty(t, selectObjects(c, directory))
		require.Empty(t, selectObjects(c, "/deletions/"))
		_, err := tryUndelete(t, c, &weirv1.UndeleteLogRequest{Name: "log", NewName: "copy"})
		require.ErrorContains(t, err, "not found")
		require.Len(t, readValues(t, c, "log"), 10)
	})
}

func TestLogsWithKafkasNamesAreUndeleted(t *testing.T) {
	runWithBackup(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		verifyBackup(t, c)
		for _, name := range []string{"_schemas", strings.Repeat("x", 254)} {
			createLog(t, c, name, nil)
			_, err := appendKeyed(t.Context(), c, name, "value")
			require.NoError(t, err)
			require.NoError(t, tryDelete(t, c, &weirv1.DeleteLogRequest{Name: name}))
			for _, newName := range []string{"_" + name, name} {
				undeleteWhole(t, c, &weirv1.UndeleteLogRequest{Name: name, NewName: newName})
				require.Len(t, readValues(t, c, newName), 1)
			}
		}
		_, err := tryUndelete(t, c, &weirv1.UndeleteLogRequest{Name: "_schemas", NewName: "_kafka-groups-0"})
		require.ErrorContains(t, err, "reserved")
	})
}

func TestUndeletedPartitionsFormATopicAndExtendNoOther(t *testing.T) {
	runWithBackup(t, virtual.Options{NodeCount: 1}, func(t *testing.T, c *virtual.Cluster) {
		verifyBackup(t, c)
		kafka := c.NewKafkaClient("admin")
		createTopic := func(partitionCount int32) {
			request := kmsg.NewPtrCreateTopicsRequest()
			request.Topics = []kmsg.CreateTopicsRequestTopic{{Topic: "topic", NumPartitions: partitionCount, ReplicationFactor: 1}}
			response, err := request.RequestWith(t.Context(), kafka)
			require.NoError(t, err)
			require.Zero(t, response.Topics[0].ErrorCode)
		}
		createTopic(2)
		partitions := []string{"topic-0", "topic-1"}
		for _, log := range slices.Backward(partitions) {
			appendValues(t, c, log, 0, 3, 100)
			require.NoError(t, tryDelete(t, c, &weirv1.DeleteLogRequest{Name: log}))
		}
		createTopic(1)
		_, err := tryUndelete(t, c, &weirv1.UndeleteLogRequest{Name: "topic-1"})
		require.ErrorContains(t, err, "would add a partition to another topic")
		for _, log := range partitions {
			undeleteWhole(t, c, &weirv1.UndeleteLogRequest{Name: log, NewName: "former-" + log})
			require.Len(t, readValues(t, c, "former-"+log), 3)
		}
		require.Equal(t, 2, countPartitions(t, c, "former-topic"))
		require.Equal(t, 1, countPartitions(t, c, "topic"))

		growth := kmsg.NewPtrCreatePartitionsRequest()
		growth.Topics = []kmsg.CreatePartitionsRequestTopic{{Topic: "topic", Count: 2}}
		_, err = growth.RequestWith(t.Context(), kafka)
		require.NoError(t, err)
		require.NoError(t, tryDelete(t, c, &weirv1.DeleteLogRequest{Name: "topic-1"}))
		undeleteWhole(t, c, &weirv1.UndeleteLogRequest{Name: "topic-1"})
		require.Equal(t, 2, countPartitions(t, c, "topic"))
	})
}

func TestDeletionEndsAfterAForcedRecoveryAndUndeleteReportsAMissingMajority(t *testing.T) {
	runWithBackup(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(3, "log")
		verifyBackup(t, c)
		appendValues(t, c, "log", 0, 10, 100)
		expected := readValues(t, c, "log")
		c.ObjectStore.SetFault(failRequests("/segments/"))
		require.ErrorContains(t, tryDelete(t, c, &weirv1.DeleteLogRequest{Name: "log"}), "has begun")
		for _, node := range c.Nodes[1:] {
			node.Kill()
		}
		c.ObjectStore.SetFault(storetest.Forward)
		time.Sleep(time.Minute)
		admin := c.Nodes[0].Admin
		for _, log := range []string{"_catalog", "log"} {
			_, err := admin.RecoverLog(t.Context(), &weirv1.RecoverLogRequest{Log: log, Confirm: true})
			require.NoError(t, err, "log=%s", log)
		}
		time.Sleep(time.Minute)

		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
		defer cancel()
		_, err := admin.UndeleteLog(ctx, &weirv1.UndeleteLogRequest{Name: "log"})
		require.ErrorContains(t, err, "most of its nodes do not answer")
		for _, node := range c.Nodes[1:] {
			node.Start()
		}
		_, err = admin.UndeleteLog(ctx, &weirv1.UndeleteLogRequest{Name: "log"})
		require.NoError(t, err)
		require.Equal(t, expected, readValues(t, c, "log"))
	})
}
