package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kgo"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/internal/storage/objectstore/storetest"
	"github.com/saltmarsh/weir/test/virtual"
	"github.com/saltmarsh/weir/test/virtual/network"
)

func TestLostClusterLosesAtMostTenSecondsAndReusesNoOffset(t *testing.T) {
	runWithBackup(t, virtual.Options{NodeCount: 4}, func(t *testing.T, c *virtual.Cluster) {
		logs := []string{"a", "b", "c"}
		c.CreateLogs(3, append(logs, "empty")...)
		stop := startWriters(t, c, logs...)
		for _, log := range logs {
			time.Sleep(7 * time.Second)
			leader := c.FindLeader(log)
			leader.LosePower()
			time.Sleep(3 * time.Second)
			leader.Start()
		}
		require.NoError(t, c.Client.SetCursor(t.Context(), "a", "consumer", 17))
		time.Sleep(maxLoss + 2*time.Second)
		for getStatus(t, c).OldestPendingSeconds < 2 {
			time.Sleep(100 * time.Millisecond)
		}
		c.Destroy()
		lossTime := time.Now()
		acknowledgements, _ := stop()

		successor := c.StartSuccessor()
		sourceObjects := selectObjects(c, "/backups/")
		response := restore(t, successor, &weirv1.RestoreRequest{})
		require.EqualValues(t, 4, response.LogCount)
		values := map[string]map[uint64]string{}
		for _, log := range response.Logs {
			values[log.Name] = readValues(t, successor, log.Name)
			require.Len(t, values[log.Name], int(log.NextOffset))
		}
		var lost []acknowledgement
		for _, a := range acknowledgements {
			if value, found := values[a.log][a.offset]; found || lossTime.Sub(a.time) > maxLoss {
				require.Equal(t, a.value, value)
			} else {
				lost = append(lost, a)
			}
		}
		require.NotEmpty(t, lost)
		for _, a := range lost {
			result, err := appendKeyed(t.Context(), successor, a.log, a.value)
			require.NoError(t, err)
			require.False(t, result.Duplicate)
			require.Greater(t, result.Offset, uint64(1e14))
			_, err = successor.Client.Read(t.Context(), a.log, client.AtOffset(a.offset+1), 1)
			require.ErrorIs(t, err, client.ErrOffsetOutOfRange, "a consumer that has read a lost record")
		}
		first := acknowledgements[0]
		result, err := appendKeyed(t.Context(), successor, first.log, first.value)
		require.NoError(t, err)
		require.Equal(t, client.AppendResult{Offset: first.offset, Duplicate: true}, result)
		cursor, err := successor.Client.GetCursor(t.Context(), "a", "consumer")
		require.NoError(t, err)
		require.EqualValues(t, 17, cursor.Offset)
		// The source may have appended to these after its last upload.
		successor.CreateLogs(3, "unknown")
		for _, log := range []string{"empty", "unknown"} {
			result, err = appendKeyed(t.Context(), successor, log, "first")
			require.NoError(t, err)
			require.Greater(t, result.Offset, uint64(1e14))
		}
		successor.VerifyReplicas()
		successor.WaitUntilHealthy()
		require.Subset(t, c.ObjectStore.CopyObjects(), sourceObjects)
	})
}

func TestSecondRestoreMixesNothingWithAReturnedCluster(t *testing.T) {
	runWithBackup(t, virtual.Options{}, func(t *testing.T, first *virtual.Cluster) {
		first.CreateLogs(3, "log")
		appendValues(t, first, "log", 0, 100, 2000)
		verifyBackup(t, first)
		firstID := getClusterID(t, first)
		first.Destroy()
		firstObjects := selectObjects(first, firstID)

		second := first.StartSuccessor()
		restore(t, second, &weirv1.RestoreRequest{})
		restore(t, second, &weirv1.RestoreRequest{})
		appendValues(t, second, "log", 100, 150, 2000)
		verifyBackup(t, second)
		require.Equal(t, firstObjects, selectObjects(first, firstID))
		expected, secondID := readValues(t, second, "log"), getClusterID(t, second)
		require.Len(t, expected, 150)
		second.Destroy()
		for _, node := range first.Nodes {
			node.Start()
		}
		first.WaitUntilHealthy()
		appendValues(t, first, "log", 1000, 1010, 2000)
		verifyBackup(t, first)

		third := first.StartSuccessor()
		_, err := tryRestore(t, third, &weirv1.RestoreRequest{})
		require.ErrorContains(t, err, "--cluster-id")
		restore(t, third, &weirv1.RestoreRequest{ClusterId: secondID})
		require.Equal(t, expected, readValues(t, third, "log"))
		result, err := appendKeyed(t.Context(), third, "log", "third")
		require.NoError(t, err)
		require.Greater(t, result.Offset, slices.Max(slices.Collect(maps.Keys(expected)))+1e14)
		_, err = tryRestore(t, third, &weirv1.RestoreRequest{ClusterId: firstID})
		require.ErrorContains(t, err, "already exists")
		third.VerifyReplicas()
	})
}

func TestDeletedLogIsRestoredToATime(t *testing.T) {
	runWithBackup(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(3, "log")
		// The first time precedes every checkpoint, and the others lie between two.
		var times []time.Time
		for round := range 3 {
			appendValues(t, c, "log", round*100, round*100+60, 2000)
			times = append(times, time.Now())
			time.Sleep(time.Millisecond)
			appendValues(t, c, "log", round*100+60, round*100+100, 2000)
			require.NoError(t, c.Client.SetCursor(t.Context(), "log", "consumer", uint64(round*100+100)))
			time.Sleep(maxLoss)
		}
		all := readValues(t, c, "log")
		_, err := c.Admin().DeleteLog(t.Context(), &weirv1.DeleteLogRequest{Name: "log"})
		require.NoError(t, err)
		time.Sleep(maxLoss)
		_, err = tryRestore(t, c, &weirv1.RestoreRequest{Log: "log"})
		require.ErrorContains(t, err, "--to-time")

		for round, name := range []string{"early", "late", "log"} {
			restore(t, c, &weirv1.RestoreRequest{Log: "log", NewName: name, ToTimeUnixNanos: times[round].UnixNano()})
			expected, endOffset := maps.Clone(all), round*100+60
			maps.DeleteFunc(expected, func(offset uint64, _ string) bool { return offset >= uint64(endOffset) })
			require.Equal(t, expected, readValues(t, c, name))
			cursor, _ := c.Client.GetCursor(t.Context(), name, "consumer")
			require.EqualValues(t, round*100, cursor.Offset)
			for number, isStored := range map[int]bool{0: true, endOffset - 1: true, endOffset: false} {
				result, err := appendKeyed(t.Context(), c, name, createValue("log", number, 2000))
				require.NoError(t, err)
				require.Equal(t, isStored, result.Duplicate, "name=%s number=%d", name, number)
			}
		}
		c.VerifyReplicas()
		verifyBackup(t, c)
	})
}

func TestRestoreKeepsSettingsAndTokensAndUploadsNoPlaintext(t *testing.T) {
	runWithBackup(t, virtual.Options{IsSecure: true}, func(t *testing.T, c *virtual.Cluster) {
		createLog(t, c, "log", &weirv1.LogSettings{IdempotencyWindowMs: 3_600_000})
		for retentionBytes := uint64(1 << 30); retentionBytes < 1<<30+20; retentionBytes++ {
			_, err := c.Admin().UpdateLog(t.Context(), &weirv1.UpdateLogRequest{Name: "log", RetentionBytes: &retentionBytes, Confirm: true})
			require.NoError(t, err)
		}
		appendValues(t, c, "log", 0, 300, 2000)
		secrets := map[string]string{}
		for _, name := range []string{"kept", "revoked"} {
			token, err := c.Admin().CreateToken(t.Context(), &weirv1.CreateTokenRequest{Name: name, Grants: []*weirv1.Grant{{Right: weirv1.Right_RIGHT_READ}}})
			require.NoError(t, err)
			secrets[name] = token.Secret
		}
		time.Sleep(maxLoss)
		toTime := time.Now()
		_, err := c.Admin().RevokeToken(t.Context(), &weirv1.RevokeTokenRequest{Name: "revoked"})
		require.NoError(t, err)
		time.Sleep(maxLoss)
		c.Destroy()
		for key, content := range c.ObjectStore.CopyObjects() {
			require.False(t, bytes.Contains(content, []byte("log/")) || bytes.Contains(content, []byte("kept")), key)
		}

		successor := c.StartSuccessor()
		restore(t, successor, &weirv1.RestoreRequest{ToTimeUnixNanos: toTime.UnixNano()})
		for name, secret := range secrets {
			_, err := successor.Admin().DescribeLog(virtual.WithToken(t.Context(), secret), &weirv1.DescribeLogRequest{Name: "log"})
			require.Equal(t, name == "kept", err == nil, "%s: %v", name, err)
		}
		settings := describeLog(t, successor, "log").Settings
		require.EqualValues(t, []uint64{1<<30 + 19, 3_600_000}, []uint64{settings.RetentionBytes, settings.IdempotencyWindowMs})
		// The source's catalog had a higher version than this one.
		_, err = successor.Admin().UpdateLog(t.Context(), &weirv1.UpdateLogRequest{Name: "log", RetentionBytes: new(uint64(100_000)), Confirm: true})
		require.NoError(t, err)
		waitForTrim(t, successor, "log")
	})
}

func waitForTrim(t *testing.T, c *virtual.Cluster, log string) {
	c.WaitUntil("retention has removed records", func(context.Context) error {
		if description := describeLog(t, c, log); description.FirstOffset == 0 {
			return fmt.Errorf("%v", description)
		}
		return nil
	})
}

func TestTrimmedLogsAreRestoredFromTheirFirstOffset(t *testing.T) {
	runWithBackup(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		createLog(t, c, "partly", &weirv1.LogSettings{RetentionBytes: 300_000})
		createLog(t, c, "wholly", &weirv1.LogSettings{RetentionMs: 1000})
		appendValues(t, c, "wholly", 0, 100, 2000)
		appendValues(t, c, "partly", 0, 1000, 2000)
		waitForTrim(t, c, "partly")
		waitForTrim(t, c, "wholly")
		time.Sleep(maxLoss)
		successor := c.StartSuccessor()
		restore(t, successor, &weirv1.RestoreRequest{})
		for _, log := range []string{"partly", "wholly"} {
			require.Equal(t, readValues(t, c, log), readValues(t, successor, log))
			require.Equal(t, describeLog(t, c, log).FirstOffset, describeLog(t, successor, log).FirstOffset)
			appendValues(t, successor, log, 2000, 2100, 2000)
		}
		for _, node := range successor.Nodes {
			node.LosePower()
			node.Start()
		}
		successor.WaitUntilHealthy()
		successor.VerifyReplicas()
		verifyBackup(t, successor)
	})
}

func TestInterruptedRestoreContinues(t *testing.T) {
	runWithBackup(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(3, "log")
		appendValues(t, c, "log", 0, 100, 50_000)
		verifyBackup(t, c)
		expected := readValues(t, c, "log")
		c.Destroy()
		successor := c.StartSuccessor()
		c.ObjectStore.SetFault(func(writer http.ResponseWriter, request *http.Request, upstream http.Handler) {
			time.Sleep(200 * time.Millisecond)
			storetest.Forward(writer, request, upstream)
		})
		go func() { _, _ = tryRestore(t, successor, &weirv1.RestoreRequest{}) }() // The power loss ends it.
		successor.WaitUntil("a replica is being restored", func(context.Context) error {
			if getStatus(t, successor).Nodes[0].RestoringReplicaCount == 0 {
				return errors.New("restoring_replica_count is 0")
			}
			return nil
		})
		time.Sleep(time.Second)
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		_, err := appendKeyed(ctx, successor, "log", "too early")
		require.Error(t, err)
		successor.Destroy()
		for _, node := range successor.Nodes[1:] {
			node.Start()
		}
		successor.WaitUntil("the restore has ended", func(context.Context) error {
			_, err := tryRestore(t, successor, &weirv1.RestoreRequest{})
			return err
		})
		require.Equal(t, expected, readValues(t, successor, "log"))
		successor.Nodes[0].Start()
		successor.WaitUntilHealthy()
		successor.VerifyReplicas()
	})
}

func TestRestoredLogCommitsOnlyOnceAMajorityHasItsKeys(t *testing.T) {
	runWithBackup(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(3, "log")
		appendValues(t, c, "log", 0, 100, 100)
		verifyBackup(t, c)
		c.Destroy()
		successor := c.StartSuccessor()
		first, others := successor.Nodes[0], virtual.ListNames(successor.Nodes[1:]...)
		successor.Network.SetLinks(others, []string{virtual.ObjectStoreHost}, network.Conditions{IsDropping: true})
		successor.Network.SetLinks(others, []string{first.Name}, network.Conditions{BytesPerSecond: 1 << 20})
		restore(t, successor, &weirv1.RestoreRequest{})
		_, err := appendKeyed(t.Context(), successor, "log", "first")
		require.NoError(t, err)
		first.LosePower()
		result, err := appendKeyed(t.Context(), successor, "log", createValue("log", 0, 100))
		require.NoError(t, err)
		require.True(t, result.Duplicate)
		successor.Network.Heal()
		require.Len(t, readValues(t, successor, "log"), 101)
	})
}

func TestLogIsRestoredToTheEndOfASegmentOrWithOnlyACursor(t *testing.T) {
	runWithBackup(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(3, "log", "cursor")
		require.NoError(t, c.Client.SetCursor(t.Context(), "cursor", "consumer", 0))
		appendValues(t, c, "log", 0, 2, 70_000)
		toTime := time.Now()
		time.Sleep(time.Millisecond)
		appendValues(t, c, "log", 2, 4, 70_000)
		verifyBackup(t, c)
		restore(t, c, &weirv1.RestoreRequest{Log: "log", NewName: "log-copy", ToTimeUnixNanos: toTime.UnixNano()})
		require.Len(t, readValues(t, c, "log-copy"), 2)
		restore(t, c, &weirv1.RestoreRequest{Log: "cursor", NewName: "cursor-copy"})
		_, err := c.Client.GetCursor(t.Context(), "cursor-copy", "consumer")
		require.NoError(t, err)
		for _, log := range []string{"log-copy", "cursor-copy"} {
			appendValues(t, c, log, 0, 2, 70_000)
		}
		c.VerifyReplicas()
		verifyBackup(t, c)
	})
}

func TestKafkaGroupContinuesInTheRestoredCluster(t *testing.T) {
	runWithBackup(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		consumeRecords := func(c *virtual.Cluster, count int) (records []*kgo.Record) {
			consumer := c.NewKafkaClient("consumer", kgo.ConsumerGroup("group"), kgo.ConsumeTopics("log"), kgo.DisableAutoCommit())
			defer consumer.Close()
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
			defer cancel()
			for len(records) < count {
				fetches := consumer.PollRecords(ctx, count-len(records))
				require.NoError(t, fetches.Err())
				records = append(records, fetches.Records()...)
			}
			require.NoError(t, consumer.CommitRecords(ctx, records...))
			return records
		}
		c.CreateLogs(3, "log")
		appendValues(t, c, "log", 0, 20, 10)
		consumeRecords(c, 15)
		time.Sleep(maxLoss)
		c.Destroy()

		successor := c.StartSuccessor()
		require.Greater(t, restore(t, successor, &weirv1.RestoreRequest{}).LogCount, uint32(1))
		appendValues(t, successor, "log", 20, 25, 10)
		for index, record := range consumeRecords(successor, 10) {
			require.Equal(t, createValue("log", 15+index, 10), string(record.Value))
		}
	})
}
