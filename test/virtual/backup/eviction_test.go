package backup

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kgo"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/internal/app/config"
	"github.com/saltmarsh/weir/internal/storage/objectstore/storetest"
	"github.com/saltmarsh/weir/test/virtual"
	"github.com/saltmarsh/weir/test/virtual/disk"
)

const (
	// A round of appendHistory fills three segments, and gets a segment object of its own.
	roundRecordCount  = 50
	historyValueBytes = 4000
	keepAllBytes      = config.GiB
)

// runWithEviction lets each node keep localBytes of uploaded history.
func runWithEviction(t *testing.T, options virtual.Options, localBytes config.ByteSize, test func(*testing.T, *virtual.Cluster)) {
	options.Configure = func(settings *config.Node) {
		settings.LocalHistoryBytes = localBytes
		settings.RepairAfter, settings.FaultInjection = 20*time.Second, options.NodeCount == 1
	}
	runWithBackup(t, options, test)
}

// restartWithLimit changes --local-history-bytes.
func restartWithLimit(c *virtual.Cluster, localBytes config.ByteSize) {
	for _, node := range c.Nodes {
		node.Stop()
		node.Settings.LocalHistoryBytes = localBytes
		node.Start()
	}
}

// appendHistory appends rounds of records, each with a key of its own, and a key that all rounds share.
func appendHistory(t *testing.T, c *virtual.Cluster, log string, roundCount int) {
	for range roundCount {
		for index := range roundRecordCount {
			key := fmt.Sprintf("key-%d", time.Now().UnixNano())
			if index == 7 {
				key = "shared"
			}
			_, err := c.Client.Append(t.Context(), log, client.Record{Key: []byte(key), Value: []byte(createValue(key, index, historyValueBytes))})
			require.NoError(t, err)
			time.Sleep(time.Millisecond)
		}
		time.Sleep(6 * time.Second)
	}
}

func readRecords(t *testing.T, c *virtual.Cluster, log string) (records []client.StoredRecord) {
	for offset := describeLog(t, c, log).FirstOffset; ; {
		page, err := c.Client.Read(t.Context(), log, client.AtOffset(offset), 37)
		require.NoError(t, err)
		if len(page.Records) == 0 {
			return records
		}
		records, offset = append(records, page.Records...), page.NextOffset
	}
}

// listFirstLocalOffsets has one for each replica.
func listFirstLocalOffsets(t *testing.T, c *virtual.Cluster, log string) (offsets []uint64) {
	for _, replica := range describeLog(t, c, log).Replicas {
		offsets = append(offsets, replica.FirstOffset+replica.EvictedOffsetCount)
	}
	return offsets
}

func waitForEviction(t *testing.T, c *virtual.Cluster, log string, offset uint64) {
	c.WaitUntil("all replicas have evicted", func(context.Context) error {
		if offsets := listFirstLocalOffsets(t, c, log); slices.Min(offsets) < offset {
			return fmt.Errorf("firstLocalOffsets=%v, expected at least %d", offsets, offset)
		}
		return nil
	})
}

func countSegmentFiles(node *virtual.Node) (count int) {
	for _, path := range node.Disk.ListFiles(virtual.DataDirectory) {
		if filepath.Base(filepath.Dir(path)) == "store" && filepath.Ext(path) == ".seg" {
			count++
		}
	}
	return count
}

// listSegmentObjects returns the keys of those of log, oldest first.
func listSegmentObjects(t *testing.T, c *virtual.Cluster, log string) []string {
	keys := slices.Sorted(maps.Keys(selectObjects(c, formatSegmentDirectory(t, c, log))))
	slices.Reverse(keys)
	return keys
}

// requireQueries compares reads, seeks and lookups with expected, which are all records of log.
func requireQueries(t *testing.T, c *virtual.Cluster, log string, expected []client.StoredRecord) {
	require.Equal(t, expected, readRecords(t, c, log))
	var shared []client.StoredRecord
	for index, record := range expected {
		if string(record.Key) == "shared" {
			shared = slices.Insert(shared, 0, record)
			continue
		} else if index%3 != 0 {
			continue
		}
		page, err := c.Client.Read(t.Context(), log, client.AtTime(record.Timestamp), 1)
		require.NoError(t, err)
		require.Equal(t, []client.StoredRecord{record}, page.Records, "seek to index=%d", index)
		found, err := c.Client.LookupKey(t.Context(), log, record.Key, 10)
		require.NoError(t, err)
		require.Equal(t, []client.StoredRecord{record}, found, "lookup of index=%d", index)
	}
	for _, limit := range []int{2, 1000} {
		found, err := c.Client.LookupKey(t.Context(), log, []byte("shared"), limit)
		require.NoError(t, err)
		require.Equal(t, shared[:min(limit, len(shared))], found)
	}
	found, err := c.Client.LookupKey(t.Context(), log, []byte("absent"), 1)
	require.NoError(t, err)
	require.Empty(t, found)
}

func TestEvictionIsNoTrim(t *testing.T) {
	runWithEviction(t, virtual.Options{}, keepAllBytes, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(3, "log")
		appendHistory(t, c, "log", 6)
		expected := readRecords(t, c, "log")
		require.Equal(t, expected[0].Offset, slices.Max(listFirstLocalOffsets(t, c, "log")), "the history is within the limit")
		fileCount := countSegmentFiles(c.Nodes[0])

		restartWithLimit(c, 400*config.KiB)
		waitForEviction(t, c, "log", expected[180].Offset)
		time.Sleep(maxLoss)
		require.Less(t, slices.Max(listFirstLocalOffsets(t, c, "log")), expected[220].Offset, "the newest history stays")
		restartWithLimit(c, 0)
		waitForEviction(t, c, "log", expected[280].Offset)
		require.Less(t, countSegmentFiles(c.Nodes[0]), fileCount/3)
		requireQueries(t, c, "log", expected)

		c.Destroy()
		restartWithLimit(c, 0)
		time.Sleep(time.Minute)
		description := describeLog(t, c, "log")
		require.Equal(t, expected[0].Offset, description.FirstOffset)
		require.EqualValues(t, 3, description.MinHistoryCopies)
		requireQueries(t, c, "log", expected)
		c.WaitUntilHealthy()
		c.VerifyReplicas()
	})
}

func TestLostObjectOfEvictedRecordsIsAnError(t *testing.T) {
	runWithEviction(t, virtual.Options{NodeCount: 1}, 0, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(1, "log")
		appendHistory(t, c, "log", 5)
		expected := readRecords(t, c, "log")
		waitForEviction(t, c, "log", expected[200].Offset)
		key := listSegmentObjects(t, c, "log")[2]
		content := c.ObjectStore.CopyObjects()[key]
		c.ObjectStore.SetObject(key, nil)
		restartWithLimit(c, 0)
		time.Sleep(maxLoss)

		lost := expected[125]
		_, err := c.Client.Read(t.Context(), "log", client.AtOffset(lost.Offset), 1)
		require.ErrorContains(t, err, "object")
		_, err = c.Client.Read(t.Context(), "log", client.AtTime(lost.Timestamp), 1)
		require.Error(t, err)
		for _, key := range [][]byte{lost.Key, expected[0].Key, []byte("absent")} {
			_, err = c.Client.LookupKey(t.Context(), "log", key, 1)
			require.Error(t, err, "key=%s", key)
		}
		page, err := c.Client.Read(t.Context(), "log", client.AtOffset(expected[0].Offset), 1000)
		require.NoError(t, err)
		require.Less(t, len(page.Records), 125)
		require.Equal(t, expected[:len(page.Records)], page.Records)
		require.ErrorContains(t, c.CompareReplicas(t.Context()), "only in the object store")
		time.Sleep(3 * time.Minute)
		require.Contains(t, getStatus(t, c).String(), "on neither this node's disk nor in an intact object")

		c.ObjectStore.SetObject(key, content)
		requireQueries(t, c, "log", expected)
		c.VerifyReplicas()
	})
}

func TestEvictionReplacesLostAndDamagedObjects(t *testing.T) {
	runWithEviction(t, virtual.Options{}, keepAllBytes, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(3, "log")
		appendHistory(t, c, "log", 5)
		expected, keys := readRecords(t, c, "log"), listSegmentObjects(t, c, "log")
		c.ObjectStore.SetObject(keys[0], nil)
		damaged := c.ObjectStore.CopyObjects()[keys[2]]
		damaged[len(damaged)/3] ^= 1
		c.ObjectStore.SetObject(keys[2], damaged)
		restartWithLimit(c, 0)
		waitForEviction(t, c, "log", expected[200].Offset)
		requireQueries(t, c, "log", expected)
		c.VerifyReplicas()
	})
}

func TestNothingIsEvictedWithoutTheRecordedStore(t *testing.T) {
	for name, breakStore := range map[string]func(c *virtual.Cluster){
		"unavailable": func(c *virtual.Cluster) {
			c.ObjectStore.SetFault(storetest.Reject(http.StatusServiceUnavailable, "SlowDown"))
		},
		"emptied": func(c *virtual.Cluster) {
			for key := range c.ObjectStore.CopyObjects() {
				c.ObjectStore.SetObject(key, nil)
			}
		},
		// The objects are intact, so only the identity tells.
		"replaced": func(c *virtual.Cluster) {
			for key := range selectObjects(c, "/identity") {
				c.ObjectStore.SetObject(key, nil)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithEviction(t, virtual.Options{NodeCount: 1}, 500*config.KiB, func(t *testing.T, c *virtual.Cluster) {
				c.CreateLogs(1, "log")
				appendHistory(t, c, "log", 2)
				expected := readRecords(t, c, "log")
				// A full disk lowers the limit before the node's next periodic check of the store.
				breakStore(c)
				c.Nodes[0].Disk.SetFull(true)
				time.Sleep(2 * time.Minute)
				require.Equal(t, []uint64{expected[0].Offset}, listFirstLocalOffsets(t, c, "log"))
				require.Equal(t, expected, readRecords(t, c, "log"))
			})
		})
	}
}

func TestEvictionFreesAFullDisk(t *testing.T) {
	runWithEviction(t, virtual.Options{NodeCount: 1}, keepAllBytes, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(1, "log")
		c.ObjectStore.SetFault(rejectWrites)
		appendHistory(t, c, "log", 4)
		expected := readRecords(t, c, "log")
		// Apply does not reach the entry of the upload, as when its buffer is full.
		faults := &weirv1.Faults{ApplyBytesPerSecond: new(uint64(1)), Log: "log"}
		_, err := c.Admin().SetFaults(t.Context(), &weirv1.SetFaultsRequest{Node: "n1", Faults: faults})
		require.NoError(t, err)
		appendValues(t, c, "log", 0, 3, 5000)
		c.Nodes[0].Disk.SetFull(true)
		time.Sleep(maxLoss)
		c.ObjectStore.SetFault(storetest.Forward)
		waitForEviction(t, c, "log", expected[16].Offset)
		require.Equal(t, expected, readRecords(t, c, "log")[:len(expected)])
	})
}

func TestNewReplicaWithoutRoomFetchesNoUploadedHistory(t *testing.T) {
	runWithEviction(t, virtual.Options{NodeCount: 4}, keepAllBytes, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(3, "log")
		appendHistory(t, c, "log", 6)
		expected, replicas := readRecords(t, c, "log"), c.FindReplicas("log")
		successor := c.ListOthers(replicas...)[0]
		setLimit(successor, 0)
		var writtenCount atomic.Int64
		successor.ObserveWrites(func(write disk.Write) {
			if strings.HasSuffix(write.Path, ".seg") {
				writtenCount.Add(1)
			}
		})
		lost := slices.DeleteFunc(replicas, func(node *virtual.Node) bool { return node == c.Nodes[0] })[0]
		lost.LosePower()
		c.WaitUntil("the log has three copies again", func(context.Context) error {
			description := describeLog(t, c, "log")
			if slices.Contains(c.ListReplicas(description), lost) || description.MinHistoryCopies < 3 {
				return fmt.Errorf("%v", description)
			}
			return nil
		})
		offsets := listFirstLocalOffsets(t, c, "log")
		require.Equal(t, expected[0].Offset, slices.Min(offsets))
		require.Greater(t, slices.Max(offsets), expected[250].Offset)
		require.Less(t, writtenCount.Load(), int64(18), "writes to segments, of which the log has 18")
		_, err := c.Admin().TransferLeader(t.Context(), &weirv1.TransferLeaderRequest{Log: "log", ToNode: successor.Name})
		require.NoError(t, err)
		requireQueries(t, c, "log", expected)
	})
}

func TestNewReplicaFetchesWhatTheStoreHasLost(t *testing.T) {
	runWithEviction(t, virtual.Options{NodeCount: 3}, keepAllBytes, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(1, "log")
		appendHistory(t, c, "log", 4)
		expected := readRecords(t, c, "log")
		c.ObjectStore.SetObject(listSegmentObjects(t, c, "log")[1], nil)
		from := c.FindLeader("log")
		_, err := c.Admin().MoveReplica(t.Context(), &weirv1.MoveReplicaRequest{Log: "log", FromNode: from.Name, ToNode: c.ListOthers(from)[0].Name})
		require.NoError(t, err)
		time.Sleep(time.Minute)
		require.NotContains(t, c.FindReplicas("log"), from)
		requireQueries(t, c, "log", expected)
	})
}

// A replica on a restored disk takes no tail.
func TestWholeSnapshotBeginsAfterEvictedRecords(t *testing.T) {
	runWithEviction(t, virtual.Options{}, 0, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(3, "log")
		appendHistory(t, c, "log", 1)
		copies := copyDisks(t, c)
		appendHistory(t, c, "log", 4)
		expected := readRecords(t, c, "log")
		waitForEviction(t, c, "log", expected[200].Offset)
		node := c.Nodes[2]
		node.LosePower()
		node.Disk = disk.New()
		require.NoError(t, node.Disk.RestoreFiles(copies[2], false))
		node.Start()
		c.WaitUntilHealthy()
		c.VerifyReplicas()
		_, err := c.Admin().TransferLeader(t.Context(), &weirv1.TransferLeaderRequest{Log: "log", ToNode: node.Name})
		require.NoError(t, err)
		time.Sleep(time.Minute)
		requireQueries(t, c, "log", expected)
	})
}

func TestForcedRecoveryKeepsEvictedRecords(t *testing.T) {
	runWithEviction(t, virtual.Options{}, 0, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(3, "log")
		appendHistory(t, c, "log", 4)
		expected := readRecords(t, c, "log")
		waitForEviction(t, c, "log", expected[150].Offset)
		formerKeys := listSegmentObjects(t, c, "log")

		// Neither history has an object of its own before the next recovery.
		c.ObjectStore.SetFault(rejectWrites)
		for range 2 {
			rollBack(t, c, copyDisks(t, c), "log")
		}
		c.ObjectStore.SetFault(storetest.Forward)
		c.Client = c.NewClient("later")
		time.Sleep(maxLoss)
		appendHistory(t, c, "log", 2)
		continued := readRecords(t, c, "log")
		require.Equal(t, expected, continued[:len(expected)])
		verifyBackup(t, c)

		collectAfter(c, 2*config.DefaultRestoreWindow)
		releaseFormerHistory(t, c)
		require.NotSubset(t, listSegmentObjects(t, c, "log"), formerKeys[:1], "the present history has its own copy")
		requireQueries(t, c, "log", continued)
		c.VerifyReplicas()
		restore(t, c, &weirv1.RestoreRequest{Log: "log", NewName: "copy"})
		require.Equal(t, readValues(t, c, "log"), readValues(t, c, "copy"))
	})
}

func TestRetentionReachesIntoEvictedRecords(t *testing.T) {
	runWithEviction(t, virtual.Options{}, 0, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(3, "log")
		appendHistory(t, c, "log", 8)
		expected := readRecords(t, c, "log")
		waitForEviction(t, c, "log", expected[350].Offset)
		for _, retainedCount := range []int{330, 120} {
			retentionBytes := uint64(retainedCount * historyValueBytes)
			_, err := c.Admin().UpdateLog(t.Context(), &weirv1.UpdateLogRequest{Name: "log", RetentionBytes: &retentionBytes, Confirm: true})
			require.NoError(t, err)
			time.Sleep(maxLoss)
			// Each record counts with its key and header.
			retained := readRecords(t, c, "log")
			require.InDelta(t, retainedCount-2, len(retained), 2)
			collectAfter(c, 2*config.DefaultRestoreWindow)
			requireQueries(t, c, "log", expected[len(expected)-len(retained):])
			c.VerifyReplicas()
		}
	})
}

func TestArchiveGetsTheEvictedRecordsThatARecoveryDrops(t *testing.T) {
	runWithEviction(t, virtual.Options{}, 0, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(3, "log")
		appendHistory(t, c, "log", 1)
		survivor, majority := c.Nodes[0], c.Nodes[1:]
		survivor.Stop()
		time.Sleep(time.Second)
		appendHistory(t, c, "log", 4)
		expected := readRecords(t, c, "log")
		time.Sleep(maxLoss)
		for _, node := range majority {
			require.Less(t, countSegmentFiles(node), 5)
			node.Stop()
		}
		survivor.Start()
		for _, name := range []string{"_catalog", "log"} {
			time.Sleep(maxLoss)
			_, err := survivor.Admin.RecoverLog(t.Context(), &weirv1.RecoverLogRequest{Log: name, Confirm: true})
			require.NoError(t, err)
		}
		majority[0].Start()
		time.Sleep(time.Minute)
		collectAfter(c, 2*config.DefaultRestoreWindow)

		archived := map[uint64]string{}
		status, err := majority[0].Admin.GetNodeStatus(t.Context(), &weirv1.GetNodeStatusRequest{})
		require.NoError(t, err)
		for _, archive := range status.Status.Archives {
			request := &weirv1.ReadArchiveRequest{Node: archive.Node, Id: archive.Id}
			for archive.Log == "log" && request.From < archive.NextOffset {
				page, err := majority[0].Admin.ReadArchive(t.Context(), request)
				require.NoError(t, err)
				for _, record := range page.Records {
					archived[record.Offset], request.From = string(record.Value), record.Offset+1
				}
			}
		}
		require.Len(t, archived, len(expected)-roundRecordCount)
		for _, record := range expected[roundRecordCount:] {
			require.Equal(t, string(record.Value), archived[record.Offset])
		}
	})
}

func TestRecoveryWithoutAWALKeepsEvictedRecords(t *testing.T) {
	runWithEviction(t, virtual.Options{}, 0, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(1, "log")
		appendHistory(t, c, "log", 4)
		expected := readRecords(t, c, "log")
		waitForEviction(t, c, "log", expected[150].Offset)
		node := c.FindLeader("log")
		node.Stop()
		for _, path := range node.Disk.ListFiles(virtual.DataDirectory) {
			if strings.Contains(path, "/wal/") {
				require.NoError(t, node.Disk.RemoveFile(path))
			}
		}
		node.Start()
		time.Sleep(2 * maxLoss)

		c.ObjectStore.SetFault(storetest.Hang)
		request := &weirv1.RecoverLogRequest{Log: "log", Confirm: true}
		_, err := c.Admin().RecoverLog(t.Context(), request)
		require.ErrorContains(t, err, "lacks offsets")
		c.ObjectStore.SetFault(storetest.Forward)
		_, err = c.Admin().RecoverLog(t.Context(), request)
		require.NoError(t, err)
		time.Sleep(2 * maxLoss)
		c.Client = c.NewClient("later")
		recovered := readRecords(t, c, "log")
		require.Greater(t, len(recovered), 150)
		require.Equal(t, expected[:len(recovered)], recovered)
		verifyBackup(t, c)
	})
}

func TestKafkaConsumerReadsManyEvictedLogsFromASlowStore(t *testing.T) {
	runWithEviction(t, virtual.Options{NodeCount: 1}, 0, func(t *testing.T, c *virtual.Cluster) {
		logs := []string{"a", "b", "c", "d", "e", "f"}
		c.CreateLogs(1, logs...)
		expected := map[string][]client.StoredRecord{}
		for _, log := range logs {
			appendHistory(t, c, log, 2)
			expected[log] = readRecords(t, c, log)
		}
		waitForEviction(t, c, "f", expected["f"][50].Offset)
		restartWithLimit(c, 0)
		c.ObjectStore.SetFault(func(writer http.ResponseWriter, request *http.Request, upstream http.Handler) {
			time.Sleep(200 * time.Millisecond)
			upstream.ServeHTTP(writer, request)
		})
		middle := expected["a"][20]
		offsets := map[string]map[int32]kgo.Offset{"a": {0: kgo.NewOffset().AfterMilli(middle.Timestamp.UnixMilli())}}
		expected["a"] = expected["a"][20:]
		for _, log := range logs[1:] {
			offsets[log] = map[int32]kgo.Offset{0: kgo.NewOffset().AtStart()}
		}
		consumer := c.NewKafkaClient("consumer", kgo.ConsumePartitions(offsets), kgo.FetchMaxPartitionBytes(50_000))
		defer consumer.Close()
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		for remainingCount := len(logs)*2*roundRecordCount - 20; remainingCount > 0; {
			fetches := consumer.PollFetches(ctx)
			require.NoError(t, fetches.Err())
			for record := range fetches.RecordsAll() {
				next := expected[record.Topic][0]
				require.Equal(t, next.Offset, uint64(record.Offset))
				require.Equal(t, next.Value, record.Value)
				expected[record.Topic], remainingCount = expected[record.Topic][1:], remainingCount-1
			}
		}
	})
}

func TestRetentionPassesALostObjectThatStopsTheCopyOfAFormerHistory(t *testing.T) {
	runWithEviction(t, virtual.Options{}, 0, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(3, "log")
		appendHistory(t, c, "log", 6)
		expected := readRecords(t, c, "log")
		waitForEviction(t, c, "log", expected[250].Offset)
		c.ObjectStore.SetObject(listSegmentObjects(t, c, "log")[1], nil)
		rollBack(t, c, copyDisks(t, c), "log")
		require.Contains(t, getStatus(t, c).String(), "cannot upload")

		retentionBytes := uint64(150 * historyValueBytes)
		_, err := c.Admin().UpdateLog(t.Context(), &weirv1.UpdateLogRequest{Name: "log", RetentionBytes: &retentionBytes, Confirm: true})
		require.NoError(t, err)
		time.Sleep(3 * maxLoss)
		require.NotContains(t, getStatus(t, c).String(), "cannot upload")
		verifyBackup(t, c)
		c.Client = c.NewClient("later")
		retained := readRecords(t, c, "log")
		require.InDelta(t, 148, len(retained), 2)
		require.Equal(t, expected[len(expected)-len(retained):], retained)
	})
}
