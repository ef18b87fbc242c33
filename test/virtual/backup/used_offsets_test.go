package backup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kmsg"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/test/virtual"
)

const usedOffsetsRefusal = "have offsets that a deleted log"

func createPartitions(t *testing.T, c *virtual.Cluster, partitionCount uint32, names ...string) {
	_, err := c.Admin().CreateLogs(t.Context(), &weirv1.CreateLogsRequest{Names: names, PartitionCount: partitionCount, ReplicaCount: 1})
	require.NoError(t, err)
}

func TestUndeleteUnderAnotherNameRepeatsNoOffsetOfThatNameOrPartition(t *testing.T) {
	runWithBackup(t, virtual.Options{NodeCount: 1}, func(t *testing.T, c *virtual.Cluster) {
		verifyBackup(t, c)
		c.CreateLogs(1, "corrected", "payments")
		createPartitions(t, c, 1, "orders-0")
		for _, log := range []string{"corrected", "payments", "orders-0"} {
			appendValues(t, c, log, 0, 3, 100)
			require.NoError(t, tryDelete(t, c, &weirv1.DeleteLogRequest{Name: log}))
		}
		for _, name := range []string{"payments", "orders"} {
			_, err := tryUndelete(t, c, &weirv1.UndeleteLogRequest{Name: "corrected", NewName: name})
			require.ErrorContains(t, err, usedOffsetsRefusal)
		}
		// A name may return to the same records, but not to those of another log.
		for round := range 2 {
			undeleteWhole(t, c, &weirv1.UndeleteLogRequest{Name: "corrected", NewName: "copy"})
			appendValues(t, c, "copy", round, round+1, 100)
			require.Len(t, readValues(t, c, "copy"), 4)
			require.NoError(t, tryDelete(t, c, &weirv1.DeleteLogRequest{Name: "copy"}))
		}
		_, err := tryUndelete(t, c, &weirv1.UndeleteLogRequest{Name: "payments", NewName: "copy"})
		require.ErrorContains(t, err, usedOffsetsRefusal)
	})
}

// Applications reach the new cluster before the restore, and create their logs and topics.
func TestRestoreOfAClusterRepeatsNoOffsetAndHidesNoTopic(t *testing.T) {
	runWithBackup(t, virtual.Options{NodeCount: 1}, func(t *testing.T, lost *virtual.Cluster) {
		lost.CreateLogs(1, "payments", "ledger")
		createPartitions(t, lost, 2, "orders-0", "orders-1")
		for _, log := range []string{"payments", "ledger", "orders-0", "orders-1"} {
			appendValues(t, lost, log, 0, 5, 100)
		}
		verifyBackup(t, lost)
		clusterID := getClusterID(t, lost)
		lost.Destroy()
		c := lost.StartSuccessor()
		requireRefusal := func(expected string) {
			t.Helper()
			_, err := tryRestore(t, c, &weirv1.RestoreRequest{ClusterId: clusterID})
			require.ErrorContains(t, err, expected)
			_, err = c.Admin().DescribeLog(t.Context(), &weirv1.DescribeLogRequest{Name: "orders-1"})
			require.ErrorContains(t, err, "not found")
		}
		c.CreateLogs(1, "orders")
		requireRefusal(`topic "orders" already exists`)
		require.NoError(t, tryDelete(t, c, &weirv1.DeleteLogRequest{Name: "orders"}))
		createPartitions(t, c, 1, "ledger-0")
		requireRefusal(`topic "ledger" already exists`)
		require.NoError(t, tryDelete(t, c, &weirv1.DeleteLogRequest{Name: "ledger-0"}))

		c.CreateLogs(1, "payments")
		appendValues(t, c, "payments", 10, 12, 100)
		require.NoError(t, tryDelete(t, c, &weirv1.DeleteLogRequest{Name: "payments"}))
		requireRefusal(usedOffsetsRefusal)
		restore(t, c, &weirv1.RestoreRequest{ClusterId: clusterID, Log: "payments", NewName: "restored"})
		response := restore(t, c, &weirv1.RestoreRequest{ClusterId: clusterID})
		require.EqualValues(t, 3, response.LogCount)
		require.Contains(t, response.String(), "is left out")

		// The offsets of this log are all above the restored ones, which return after their own deletion too.
		require.NoError(t, tryDelete(t, c, &weirv1.DeleteLogRequest{Name: "ledger"}))
		c.CreateLogs(1, "ledger")
		result, err := appendKeyed(t.Context(), c, "ledger", "later")
		require.NoError(t, err)
		require.NoError(t, tryDelete(t, c, &weirv1.DeleteLogRequest{Name: "ledger"}))
		restore(t, c, &weirv1.RestoreRequest{ClusterId: clusterID})
		require.Len(t, readValues(t, c, "ledger"), 5)
		_, err = c.Client.Read(t.Context(), "ledger", client.AtOffset(result.Offset+1), 1)
		require.Error(t, err)
	})
}

func TestTopicThatIsUndeletedFromItsLastPartitionAppearsWhole(t *testing.T) {
	runWithBackup(t, virtual.Options{NodeCount: 1}, func(t *testing.T, c *virtual.Cluster) {
		verifyBackup(t, c)
		c.CreateLogs(1, "orders")
		createPartitions(t, c, 3, "orders-1", "orders-2")
		logs := []string{"orders-2", "orders-1", "orders"}
		for _, log := range logs {
			appendValues(t, c, log, 0, 1, 100)
			require.NoError(t, tryDelete(t, c, &weirv1.DeleteLogRequest{Name: log}))
		}
		for _, log := range logs {
			require.Zero(t, countPartitions(t, c, "orders"))
			undeleteWhole(t, c, &weirv1.UndeleteLogRequest{Name: log})
		}
		require.Equal(t, 3, countPartitions(t, c, "orders"))
	})
}

func TestUndeletedPartitionOfAProtectedTopicIsProtected(t *testing.T) {
	runWithBackup(t, virtual.Options{NodeCount: 1}, func(t *testing.T, c *virtual.Cluster) {
		verifyBackup(t, c)
		createPartitions(t, c, 2, "orders-0", "orders-1")
		updateTopic := func(request *weirv1.UpdateLogRequest) {
			request.Name, request.KafkaTopic, request.Confirm = "orders-0", "orders", true
			_, err := c.Admin().UpdateLog(t.Context(), request)
			require.NoError(t, err)
		}
		updateTopic(&weirv1.UpdateLogRequest{RetentionMs: new(uint64(60_000))})
		appendValues(t, c, "orders-1", 0, 2, 100)
		require.NoError(t, tryDelete(t, c, &weirv1.DeleteLogRequest{Name: "orders-1"}))
		updateTopic(&weirv1.UpdateLogRequest{RetentionMs: new(uint64(0)), Protected: new(true)})
		undeleteWhole(t, c, &weirv1.UndeleteLogRequest{Name: "orders-1"})
		require.ErrorContains(t, tryDelete(t, c, &weirv1.DeleteLogRequest{Name: "orders-1"}), "protected against deletion")
		time.Sleep(5 * time.Minute)
		require.Len(t, readValues(t, c, "orders-1"), 2)
	})
}

func countPartitions(t *testing.T, c *virtual.Cluster, topic string) int {
	request := kmsg.NewPtrMetadataRequest()
	request.Topics = []kmsg.MetadataRequestTopic{{Topic: &topic}}
	response, err := request.RequestWith(t.Context(), c.NewKafkaClient("admin"))
	require.NoError(t, err)
	return len(response.Topics[0].Partitions)
}
