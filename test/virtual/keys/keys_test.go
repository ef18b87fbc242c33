package keys

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/test/virtual"
	"github.com/saltmarsh/weir/test/virtual/disk"
)

func TestConflictWithATrimmedKeyHasTheOriginalOffset(t *testing.T) {
	runWithLog(t, virtual.Options{}, 3, newTrimmedSettings(), func(t *testing.T, l *keyedLog) {
		l.storeTrimmedKeys()
		_, err := l.Client.AppendBatch(t.Context(), logName, client.Batch{Records: []client.Record{{}}, IdempotencyKey: "order-7"})
		conflict, _ := errors.AsType[*client.Error](err)
		require.ErrorIs(t, err, client.ErrIdempotencyConflict)
		require.EqualValues(t, 7, conflict.OriginalOffset)

		for _, node := range l.Nodes {
			response, err := l.NewHTTPClient("curl").Post("http://"+node.Settings.HTTPAddress+"/v1/logs/"+logName+"/records",
				"application/json", strings.NewReader(`{"records": [{}], "idempotencyKey": "order-7"}`))
			require.NoError(t, err)
			body, err := io.ReadAll(response.Body)
			require.NoError(t, errors.Join(err, response.Body.Close()))
			require.Equal(t, http.StatusConflict, response.StatusCode)
			require.Regexp(t, `"originalOffset":\s*"7"`, string(body))
		}
	})
}

func TestUpgradeKeepsWindowsAndMovesKeysToFiles(t *testing.T) {
	var version atomic.Uint32
	version.Store(uint32(ids.ClusterVersion3))
	options := virtual.Options{GetVersionLimit: func() ids.ClusterVersion { return ids.ClusterVersion(version.Load()) }}
	settings := &weirv1.LogSettings{RetentionBytes: segmentBytes, IdempotencyWindowMs: uint64(time.Hour.Milliseconds())}
	runWithLog(t, options, 3, settings, func(t *testing.T, l *keyedLog) {
		l.CreateLogs(3, "old")
		l.storeKeys()
		l.fillSegments()
		for _, node := range l.Nodes {
			require.Empty(t, listFiles(node, ".keyindex"))
		}
		version.Store(uint32(ids.ClusterVersion4))
		l.WaitUntil("the keys' records are trimmed", l.isTrimmed)
		time.Sleep(time.Minute)
		for _, node := range l.Nodes {
			node.LosePower()
			node.Start()
		}
		l.WaitUntilHealthy()
		l.requireDuplicates()

		l.CreateLogs(3, "new")
		for name, expectedWindow := range map[string]time.Duration{"old": 0, "new": 24 * time.Hour} {
			description, err := l.Admin().DescribeLog(t.Context(), &weirv1.DescribeLogRequest{Name: name})
			require.NoError(t, err)
			require.EqualValues(t, expectedWindow.Milliseconds(), description.Settings.GetIdempotencyWindowMs(), name)
		}
	})
}

func TestIdleLogRemovesItsKeyFilesAfterTheWindow(t *testing.T) {
	const window = 2 * time.Minute
	settings := &weirv1.LogSettings{RetentionBytes: segmentBytes, IdempotencyWindowMs: uint64(window.Milliseconds())}
	runWithLog(t, virtual.Options{}, 3, settings, func(t *testing.T, l *keyedLog) {
		startTime := time.Now()
		l.storeTrimmedKeys()
		time.Sleep(window - time.Second - time.Since(startTime))
		l.requireDuplicates()
		require.NotEmpty(t, listFiles(l.Nodes[0], ".keyindex"))
		time.Sleep(window / 8)
		for _, node := range l.Nodes {
			require.Empty(t, listFiles(node, ".keyindex"))
		}
		l.offsets = nil
		l.storeKeys()
	})
}

func TestStatusAnnouncesKeysThatWillOutgrowTheDisk(t *testing.T) {
	runWithLog(t, virtual.Options{}, 3, newTrimmedSettings(), func(t *testing.T, l *keyedLog) {
		l.storeTrimmedKeys()
		l.WaitUntilHealthy()
		l.Nodes[0].Disk.SetFull(true)
		l.waitForProblem("key-disk-space")
	})
}

func TestSlowReadsOnTheLeaderCostNoDeadlineAndKeepTheOrder(t *testing.T) {
	runWithLog(t, virtual.Options{}, 3, newTrimmedSettings(), func(t *testing.T, l *keyedLog) {
		l.storeTrimmedKeys()
		l.requireDuplicates()
		leader := l.FindLeader(logName)
		leader.Disk.SetSpeed(disk.Speed{OperationsPerSecond: 1})
		defer leader.Disk.SetSpeed(disk.DefaultSpeed)
		// This deadline ends before any hand-over.
		ctx, cancel := context.WithTimeout(t.Context(), 400*time.Millisecond)
		defer cancel()
		results := make([]client.AppendResult, 2*keyCount)
		var calls sync.WaitGroup
		for index := range results {
			calls.Add(1)
			l.Client.AppendAsync(ctx, logName, buildBatch(index/2+index%2*keyCount), func(result client.AppendResult, err error) {
				defer calls.Done()
				assert.NoError(t, err)
				results[index] = result
			})
		}
		calls.Wait()
		for number, offset := range l.offsets {
			require.Equal(t, client.AppendResult{Offset: offset, Duplicate: true}, results[2*number])
			require.Equal(t, client.AppendResult{Offset: results[1].Offset + uint64(number)}, results[2*number+1])
		}
	})
}

func TestKeysHoldTheirRecordsUntilAMajorityHasTheirFile(t *testing.T) {
	runWithLog(t, virtual.Options{}, 3, newTrimmedSettings(), func(t *testing.T, l *keyedLog) {
		followers := l.FindReplicas(logName)[1:]
		unblock := l.blockKeyFiles(followers[0])
		l.blockKeyFiles(followers[1])
		l.storeKeys()
		l.fillSegments()
		l.waitForProblem("key-files")
		require.ErrorContains(t, l.isTrimmed(t.Context()), "firstOffset=0")
		l.requireDuplicates()
		unblock()
		l.WaitUntil("the keys' records are trimmed", l.isTrimmed)
		l.requireDuplicates()
	})
}

func TestMoveKeepsTheFormerReplicaUntilTheNewOneHasTheKeyFiles(t *testing.T) {
	runWithLog(t, virtual.Options{}, 1, newTrimmedSettings(), func(t *testing.T, l *keyedLog) {
		l.storeTrimmedKeys()
		source := l.FindLeader(logName)
		target := l.ListOthers(source)[0]
		unblock := l.blockKeyFiles(target)
		_, err := l.Admin().MoveReplica(t.Context(), &weirv1.MoveReplicaRequest{Log: logName, FromNode: source.Name, ToNode: target.Name})
		require.NoError(t, err)
		time.Sleep(time.Minute)
		require.NotEmpty(t, listFiles(source, ".keyindex"))
		l.requireDuplicates()
		unblock()
		l.WaitUntil("the former replica's files are removed", func(context.Context) error {
			if paths := listFiles(source, ".keyindex"); len(paths) > 0 {
				return fmt.Errorf("paths=%v", paths)
			}
			return nil
		})
		l.requireDuplicates()
	})
}

func TestSoleReplicaRebuildsADamagedKeyFileFromItsRecords(t *testing.T) {
	runWithLog(t, virtual.Options{}, 1, nil, func(t *testing.T, l *keyedLog) {
		l.storeKeys()
		l.fillSegments()
		node := l.FindLeader(logName)
		damagedPath := listFiles(node, ".keyindex")[0]
		require.NoError(t, node.Disk.FlipBit(damagedPath, 20))
		// Only the verification reads the file.
		l.WaitUntil("the damage is repaired", l.CompareReplicas)
		time.Sleep(time.Second)
		require.NotContains(t, listFiles(node, ".keyindex"), damagedPath)
		l.requireDuplicates()
	})
}

func TestLogWithoutAnyCopyOfItsKeysRefusesKeyedAppendsUntilTheyExpire(t *testing.T) {
	runWithLog(t, virtual.Options{}, 3, newTrimmedSettings(), func(t *testing.T, l *keyedLog) {
		l.storeTrimmedKeys()
		for _, node := range l.Nodes {
			l.removeFiles(node, ".keyindex")
		}
		for _, node := range l.Nodes {
			node.Start()
		}
		l.waitForProblem("key-files")
		_, err := l.Client.AppendBatch(t.Context(), logName, buildBatch(0))
		require.ErrorContains(t, err, "the search of the log's key files")
		_, err = l.Client.Append(t.Context(), logName, client.Record{})
		require.NoError(t, err)

		_, err = l.Admin().UpdateLog(t.Context(), &weirv1.UpdateLogRequest{Name: logName, IdempotencyWindowMs: new(uint64(10_000))})
		require.NoError(t, err)
		l.WaitUntilHealthy()
		l.storeKeys()
	})
}

func TestForcedRecoveryAcceptsTheLossOfKeysThatItsSurvivorLacks(t *testing.T) {
	runWithLog(t, virtual.Options{}, 3, newTrimmedSettings(), func(t *testing.T, l *keyedLog) {
		l.storeTrimmedKeys()
		survivor := l.Nodes[0]
		lostFile := listFiles(survivor, ".keyindex")[0]
		l.storeTrimmedKeys()
		for _, node := range l.ListOthers(survivor) {
			node.Kill()
		}
		l.removeFiles(survivor, lostFile)
		survivor.Start()
		l.recoverLog(survivor, "_catalog")
		l.WaitUntil("the recovery names the lost keys", func(ctx context.Context) error {
			_, err := survivor.Admin.RecoverLog(ctx, &weirv1.RecoverLogRequest{Log: logName, Confirm: true})
			require.Error(t, err)
			if strings.Contains(err.Error(), "idempotency keys") {
				return nil
			}
			return err
		})
		require.True(t, l.recoverLogFrom(survivor).LosesIdempotencyKeys)
		for number, offset := range l.offsets {
			result, err := l.Client.AppendBatch(t.Context(), logName, buildBatch(number))
			require.NoError(t, err)
			require.Equal(t, number >= keyCount, result.Duplicate && result.Offset == offset, "number=%d", number)
		}
	})
}

func TestSoleReplicaWithoutItsWALKeepsTheKeysOfTrimmedRecords(t *testing.T) {
	runWithLog(t, virtual.Options{}, 1, newTrimmedSettings(), func(t *testing.T, l *keyedLog) {
		l.storeTrimmedKeys()
		l.storeTrimmedKeys()
		node := l.FindLeader(logName)
		l.removeFiles(node, "/wal/")
		node.Start()
		l.waitForNewNodeID(node)
		l.recoverLog(node, logName)
		l.FindLeader(logName)
		l.requireDuplicates()
	})
}
