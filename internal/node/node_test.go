package node

import (
	"bytes"
	"context"
	"io/fs"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/record"
)

func TestAppendsSurviveFailoverAndRestart(t *testing.T) {
	c := startTestCluster(t)
	leader := c.appendRecords(0, 20, 10)
	c.stopNode(leader)
	c.appendRecords(20, 40, 10)
	c.startNode(leader)
	for id := range c.configs {
		c.stopNode(id)
	}
	for id := range c.configs {
		c.startNode(id)
	}
	leader = c.appendRecords(35, 50, 10) // The first five are retries, which return their original offsets.
	c.checkRecords(50, 10)
	c.checkHashes(leader)
}

func TestReadsDoNotWaitForApply(t *testing.T) {
	c := startTestCluster(t)
	c.checkHashes(c.appendRecords(0, 10, 100))
	for _, n := range c.nodes {
		require.NoError(t, n.SetFaults(Faults{ApplyBytesPerSecond: new(uint64(1))}))
	}
	leader := c.appendRecords(10, 30, 100)
	c.checkRecords(30, 100)

	var matches []record.Stored
	_, err := c.callLeader(func(ctx context.Context, n *Node) (err error) {
		matches, err = n.LookupKey(ctx, testLog, []byte("key-1"), math.MaxUint64, 9)
		return err
	})
	require.NoError(t, err)
	var offsets []uint64
	for _, match := range matches {
		offsets = append(offsets, match.Offset)
	}
	require.Equal(t, []uint64{28, 25, 22, 19, 16, 13, 10, 7, 4}, offsets)
	for _, match := range []record.Stored{matches[0], matches[8]} {
		require.Equal(t, match.Offset, c.read(ReadRequest{FromTime: &match.Timestamp}).Records[0].Offset)
	}
	require.Less(t, c.nodes[leader].ReplicaStatuses(testLog)[0].AppliedOffset, uint64(28))
}

func TestSlowFollowerRecoversBySnapshot(t *testing.T) {
	const valueBytes, recordCount = 64 << 10, 200
	c := startTestCluster(t)
	follower := c.nodes[c.appendRecords(0, 1, valueBytes)%3+1]
	require.NoError(t, follower.SetFaults(Faults{ApplyBytesPerSecond: new(uint64(1))}))
	leader := c.appendRecords(1, recordCount, valueBytes)
	require.NoError(t, follower.ClearFaults())
	c.checkHashes(leader)
	c.checkRecords(recordCount, valueBytes)
	require.Positive(t, follower.snapshots.Stats().InstalledCount)
	require.LessOrEqual(t, follower.pool.PeakReplicaBacklog().Bytes, follower.config.BacklogLimitBytes)
}

func TestOldCopyOfDirectoryStaysOpenAsSuspect(t *testing.T) {
	c := startTestCluster(t)
	id := c.appendRecords(0, 5, 10)
	directory := c.configs[id].Directory
	backup := t.TempDir()
	c.stopNode(id)
	require.NoError(t, os.CopyFS(backup, os.DirFS(directory)))
	c.startNode(id)
	c.checkHashes(c.appendRecords(5, 20, 10))
	witnessedPosition := c.nodes[id].computeAnnouncedPosition()
	c.stopNode(id)

	config := c.configs[id]
	config.Directory = backup
	logFile, err := os.CreateTemp(t.TempDir(), "messages")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, logFile.Close()) })
	config.Logger = slog.New(slog.NewTextHandler(logFile, nil))
	n, err := Open(config)
	require.NoError(t, err)
	c.nodes[id] = n
	require.True(t, n.IsRollbackPossible())
	messages, err := os.ReadFile(logFile.Name())
	require.NoError(t, err)
	require.Contains(t, string(messages), "the newest segment is a copy")
	require.Greater(t, n.computeAnnouncedPosition(), witnessedPosition)
	// v0.2.0 would announce less, so it must refuse this directory and no other.
	require.EqualValues(t, 2, n.transport.EncodeWitnesses()[0])
	require.EqualValues(t, 1, c.nodes[id%3+1].transport.EncodeWitnesses()[0])
	require.NoError(t, n.CreateReplicas([]ReplicaSpec{{Log: testLog, Replica: c.voters[id-1], InitialVoters: c.voters}}))
	require.True(t, n.ReplicaStatuses(testLog)[0].IsRollbackPossible)
	// Without the third voter, only an election in which the copy counts could find a leader.
	c.stopNode(id%3 + 1)
	require.Never(t, func() bool { return n.Leader(testLog) != 0 }, time.Second, 10*time.Millisecond)
	require.Empty(t, n.Failed())
}

// damageValue flips a bit of value in the one store file of dataDirectory that holds it, and returns that file.
func damageValue(t *testing.T, dataDirectory string, value []byte) (damagedPath string) {
	t.Helper()
	flipCount := 0
	require.NoError(t, filepath.WalkDir(filepath.Join(dataDirectory, "store"), func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		data, err := os.ReadFile(path)
		if index := bytes.Index(data, value); index >= 0 {
			data[index] ^= 1
			flipCount++
			damagedPath = path
			return os.WriteFile(path, data, 0o600)
		}
		return err
	}))
	require.Equal(t, 1, flipCount)
	return damagedPath
}

func TestReadThatPassesDamageStartsItsRepair(t *testing.T) {
	const valueBytes = 1000
	c := startTestCluster(t)
	leader := c.appendRecords(0, 20, valueBytes)
	c.checkHashes(leader)
	value := createRecord(7, valueBytes).Value
	path := damageValue(t, c.configs[leader].Directory, value)

	_, err := c.nodes[leader].Read(t.Context(), ReadRequest{Log: testLog, From: new(uint64(8))})
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		data, err := os.ReadFile(path)
		return err == nil && bytes.Contains(data, value)
	}, testTimeout, 10*time.Millisecond)
}

func TestDamagedSegmentIsRepairedAndNeverServed(t *testing.T) {
	const valueBytes = 1000
	c := startTestCluster(t)
	leader := c.appendRecords(0, 20, valueBytes)
	c.checkHashes(leader)
	damageValue(t, c.configs[leader].Directory, createRecord(7, valueBytes).Value)

	result, err := c.nodes[leader].Read(t.Context(), ReadRequest{Log: testLog, From: new(uint64(7))})
	require.NoError(t, err)
	require.Equal(t, createRecord(7, valueBytes).Value, result.Records[0].Value)
	require.Eventually(t, func() bool {
		_, err := c.nodes[leader].engine.Read(testLog, 7, 8, 1, 1)
		return err == nil
	}, testTimeout, 10*time.Millisecond)
	c.checkRecords(20, valueBytes)
	c.checkHashes(leader)
}

func TestInvalidAppendsStoreNothing(t *testing.T) {
	c := startTestCluster(t)
	n := c.nodes[c.appendRecords(0, 1, 10)]
	for _, records := range [][]*weirv1.Record{nil, {{Value: make([]byte, defaultMaxAppendBytes+1)}}} {
		_, err := n.Append(t.Context(), Append{Log: testLog, Records: records})
		require.Equal(t, weirv1.ErrorCode_ERROR_CODE_INVALID, extractCode(err))
	}
	_, err := n.Append(t.Context(), Append{Log: testLog + 1, Records: []*weirv1.Record{{}}})
	require.Equal(t, &NotLeaderError{}, err)
	c.checkRecords(1, 10)
}

func TestWaitForOffsetEndsWithCommitOrDeletion(t *testing.T) {
	c := startTestCluster(t)
	n := c.nodes[c.appendRecords(0, 1, 10)]
	results := make(chan error)
	go func() { results <- n.WaitForOffset(t.Context(), testLog, 1) }()
	c.appendRecords(1, 2, 10)
	require.NoError(t, <-results)

	go func() { results <- n.WaitForOffset(t.Context(), testLog, 2) }()
	require.NoError(t, n.DeleteReplica(testLog))
	require.IsType(t, &NotLeaderError{}, <-results)
	require.Empty(t, n.HostedReplicas())
}
