package backup

import (
	"context"
	"fmt"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kmsg"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/backup/bucket"
	"github.com/saltmarsh/weir/internal/storage/objectstore/storetest"
	"github.com/saltmarsh/weir/test/virtual"
)

// pastState is what the log called "log" has had at a time.
type pastState struct {
	time   time.Time
	values map[uint64]string
}

func recordState(t *testing.T, c *virtual.Cluster) pastState {
	state := pastState{values: readValues(t, c, "log"), time: time.Now()}
	time.Sleep(time.Millisecond)
	return state
}

// requireState restores expected without a warning, and returns the name of the copy. That must have the key of each record.
func requireState(t *testing.T, c *virtual.Cluster, expected pastState) (name string) {
	name = fmt.Sprint("copy-", time.Now().UnixNano())
	require.Empty(t, restore(t, c, &weirv1.RestoreRequest{Log: "log", NewName: name, ToTimeUnixNanos: expected.time.UnixNano()}).Warnings)
	require.Equal(t, expected.values, readValues(t, c, name))
	for _, value := range expected.values {
		result, err := appendKeyed(t.Context(), c, name, value)
		require.NoError(t, err)
		require.True(t, result.Duplicate)
	}
	return name
}

func requireCursor(t *testing.T, c *virtual.Cluster, log string, expected uint64) {
	cursor, err := c.Client.GetCursor(t.Context(), log, "consumer")
	require.NoError(t, err)
	require.Equal(t, expected, cursor.Offset)
}

// recoverFromOneReplica needs five nodes, so that the catalog keeps its majority.
func recoverFromOneReplica(t *testing.T, c *virtual.Cluster) {
	c.VerifyReplicas()
	lost := c.FindReplicas("log")[1:]
	for _, node := range lost {
		node.LosePower()
	}
	c.WaitUntil("the log is recovered", func(ctx context.Context) (err error) {
		for _, isConfirmed := range []bool{false, true} {
			_, err = c.Admin().RecoverLog(ctx, &weirv1.RecoverLogRequest{Log: "log", Confirm: isConfirmed})
		}
		return err
	})
	for _, node := range lost {
		node.Start()
	}
	// The first call after a power loss finds a broken connection.
	c.WaitUntil("the first node answers", func(ctx context.Context) error {
		_, err := c.Admin().GetBackupStatus(ctx, &weirv1.GetBackupStatusRequest{})
		return err
	})
}

func undeleteAtOnce(t *testing.T, c *virtual.Cluster) {
	require.NoError(t, tryDelete(t, c, &weirv1.DeleteLogRequest{Name: "log"}))
	undeleteWhole(t, c, &weirv1.UndeleteLogRequest{Name: "log"})
}

func TestRestoreToTimesAroundAForcedRecoveryDuringAnOutage(t *testing.T) {
	runWithBackup(t, virtual.Options{NodeCount: 5}, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(3, "log")
		appendValues(t, c, "log", 0, 10, 100)
		require.NoError(t, c.Client.SetCursor(t.Context(), "log", "consumer", 7))
		time.Sleep(maxLoss)
		verifyBackup(t, c)
		c.ObjectStore.SetFault(rejectWrites)
		appendValues(t, c, "log", 10, 15, 100)
		before := recordState(t, c)
		appendValues(t, c, "log", 15, 20, 100)
		recoverFromOneReplica(t, c)
		appendValues(t, c, "log", 20, 30, 100)
		after := recordState(t, c)
		appendValues(t, c, "log", 30, 40, 100)

		c.ObjectStore.SetFault(failUploads("/tails/", "/segments/"))
		time.Sleep(3 * maxLoss)
		response, err := c.Admin().Restore(t.Context(), &weirv1.RestoreRequest{
			ObjectStore: virtual.ObjectStoreURL, Log: "log", NewName: "copy", ToTimeUnixNanos: after.time.UnixNano(),
		})
		require.NoError(t, err)
		require.Contains(t, response.Logs[0].Error, "no state from after the forced recovery")

		c.ObjectStore.SetFault(storetest.Forward)
		verifyBackup(t, c)
		for _, expected := range []pastState{before, after} {
			requireCursor(t, c, requireState(t, c, expected), 7)
		}
		verifyBackup(t, c)
	})
}

func TestRestoreToATimeBeforeTheFirstCheckpointOfARestoredLog(t *testing.T) {
	for _, recordCount := range []int{0, 10} {
		t.Run(fmt.Sprint("records=", recordCount), func(t *testing.T) {
			runWithBackup(t, virtual.Options{NodeCount: 1}, func(t *testing.T, c *virtual.Cluster) {
				c.CreateLogs(1, "log")
				verifyBackup(t, c)
				appendValues(t, c, "log", 0, recordCount, 100)
				require.NoError(t, c.Client.SetCursor(t.Context(), "log", "consumer", uint64(recordCount)))
				undeleteAtOnce(t, c)
				appendValues(t, c, "log", 10, 20, 100)
				expected := recordState(t, c)
				appendValues(t, c, "log", 20, 30, 100)
				verifyBackup(t, c)
				requireCursor(t, c, requireState(t, c, expected), uint64(recordCount))
				verifyBackup(t, c)
			})
		})
	}
}

// The copy of the newest history takes more objects than the first page of a listing has.
func TestRestoreToATimeBeforeTheForcedRecoveryOfARestoredLog(t *testing.T) {
	options := withEarlySegmentObjects
	options.NodeCount = 5
	runWithBackup(t, options, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(3, "log")
		verifyBackup(t, c)
		appendValues(t, c, "log", 0, 40, 300_000)
		undeleteAtOnce(t, c)
		appendValues(t, c, "log", 40, 42, 100_000)
		require.NoError(t, c.Client.SetCursor(t.Context(), "log", "consumer", 41))
		time.Sleep(maxLoss)
		appendValues(t, c, "log", 42, 44, 100_000)
		time.Sleep(maxLoss)
		expected := recordState(t, c)
		recoverFromOneReplica(t, c)
		verifyBackup(t, c)
		collectAfter(c, 2*bucket.SegmentAge)
		requireCursor(t, c, requireState(t, c, expected), 41)
	})
}

func TestRestoreToATimePassesASealThatATrimHasRemoved(t *testing.T) {
	runWithBackup(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		createLog(t, c, "log", &weirv1.LogSettings{RetentionMs: 60_000})
		appendValues(t, c, "log", 0, 10, 100)
		for describeLog(t, c, "log").FirstOffset < 10 {
			time.Sleep(time.Second)
		}
		appendValues(t, c, "log", 10, 20, 100)
		expected := recordState(t, c)
		appendValues(t, c, "log", 20, 30, 100)
		time.Sleep(45 * time.Second)
		// The collector deletes them once segment objects cover them.
		for _, name := range listObjectNames(c, "/tails/") {
			c.ObjectStore.SetObject(name, nil)
		}
		requireState(t, c, expected)
	})
}

func TestRestoreToATimeNamesTheLastTimeBeforeALostObject(t *testing.T) {
	runWithBackup(t, virtual.Options{NodeCount: 1}, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(1, "log")
		var states []pastState
		for round := range 3 {
			appendValues(t, c, "log", round*10, round*10+10, 100)
			states = append(states, recordState(t, c))
			time.Sleep(maxLoss)
		}
		c.ObjectStore.SetFault(rejectWrites)
		c.ObjectStore.SetObject(listObjectNames(c, "/tails/")[1], nil)
		response, err := tryRestore(t, c, &weirv1.RestoreRequest{Log: "log", NewName: "copy", ToTimeUnixNanos: states[1].time.UnixNano()})
		require.NoError(t, err)
		require.Zero(t, response.LogCount)
		match := regexp.MustCompile(`records from offset 10 to 20.*--to-time (\S+)`).FindStringSubmatch(response.Logs[0].Error)
		require.NotNil(t, match, response.Logs[0].Error)
		states[0].time, err = time.Parse(time.RFC3339, match[1])
		require.NoError(t, err)
		requireState(t, c, states[0])
	})
}

func TestRestoreToATimeHasEveryPartitionOfATopic(t *testing.T) {
	runWithBackup(t, virtual.Options{NodeCount: 1}, func(t *testing.T, c *virtual.Cluster) {
		verifyBackup(t, c)
		c.ObjectStore.SetFault(rejectWrites)
		request := kmsg.NewPtrCreateTopicsRequest()
		request.Topics = []kmsg.CreateTopicsRequestTopic{{Topic: "topic", NumPartitions: 4, ReplicationFactor: 1}}
		_, err := request.RequestWith(t.Context(), c.NewKafkaClient("admin"))
		require.NoError(t, err)
		appendValues(t, c, "topic-1", 0, 1, 100)
		toTime := time.Now().UnixNano()
		time.Sleep(maxLoss)
		c.CreateLogs(1, "later")
		c.ObjectStore.SetFault(storetest.Forward)
		verifyBackup(t, c)
		require.EqualValues(t, 1, restore(t, c, &weirv1.RestoreRequest{Log: "topic-0", NewName: "copy-0", ToTimeUnixNanos: toTime}).LogCount)
		require.EqualValues(t, 4, restore(t, c.StartSuccessor(), &weirv1.RestoreRequest{ToTimeUnixNanos: toTime}).LogCount)
	})
}

func TestRestoreToATimeKeepsARetentionThatWasRaisedDuringAnOutage(t *testing.T) {
	runWithBackup(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		createLog(t, c, "log", &weirv1.LogSettings{RetentionBytes: 100_000})
		verifyBackup(t, c)
		c.ObjectStore.SetFault(rejectWrites)
		_, err := c.Admin().UpdateLog(t.Context(), &weirv1.UpdateLogRequest{Name: "log", RetentionBytes: new(uint64(0))})
		require.NoError(t, err)
		appendValues(t, c, "log", 0, 10, 100)
		expected := recordState(t, c)
		time.Sleep(maxLoss)
		c.ObjectStore.SetFault(storetest.Forward)
		verifyBackup(t, c)
		require.Zero(t, describeLog(t, c, requireState(t, c, expected)).Settings.RetentionBytes)
	})
}

func TestRestoreContinuesOnlyAnEarlierCallForTheSameState(t *testing.T) {
	runWithBackup(t, virtual.Options{NodeCount: 1}, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(1, "log")
		appendValues(t, c, "log", 0, 10, 100)
		toTime := recordState(t, c).time.UnixNano()
		appendValues(t, c, "log", 10, 20, 100)
		verifyBackup(t, c)
		successor := c.StartSuccessor()
		for range 2 {
			restore(t, successor, &weirv1.RestoreRequest{ToTimeUnixNanos: toTime})
		}
		_, err := tryRestore(t, successor, &weirv1.RestoreRequest{})
		require.ErrorContains(t, err, "already exists")
	})
}

func TestRepeatOfAnInterruptedRestoreContinuesItAlthoughTheSourceHasAdvanced(t *testing.T) {
	runWithBackup(t, virtual.Options{NodeCount: 1}, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(1, "log")
		appendValues(t, c, "log", 0, 10, 100)
		verifyBackup(t, c)
		request := &weirv1.RestoreRequest{ObjectStore: virtual.ObjectStoreURL, Log: "log", Confirm: true}
		successor := c.StartSuccessor()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := successor.Admin().Restore(ctx, request)
		require.Error(t, err)
		successor.Nodes[0].Stop()
		appendValues(t, c, "log", 10, 20, 100)
		verifyBackup(t, c)
		successor.Nodes[0].Start()
		successor.FindLeader("_catalog")
		request.ClusterId = getClusterID(t, c)
		require.Contains(t, fmt.Sprint(restore(t, successor, request).Warnings), "up to offset 10")
		require.Len(t, readValues(t, successor, "log"), 10)
		_, err = tryRestore(t, successor, request)
		require.ErrorContains(t, err, "already exists")
	})
}
