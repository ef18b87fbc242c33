package keys

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/internal/app/config"
	"github.com/saltmarsh/weir/internal/node/keyfiles"
	"github.com/saltmarsh/weir/internal/storage/vfs"
	"github.com/saltmarsh/weir/test/machine"
	"github.com/saltmarsh/weir/test/virtual"
)

const (
	logName      = "payments"
	keyCount     = 20
	segmentBytes = 64 << 10
)

func TestMain(m *testing.M) { os.Exit(machine.RunShared(m.Run)) }

// keyedLog is a cluster with one log, and the offsets of the keys that it has acknowledged.
type keyedLog struct {
	*virtual.Cluster
	t       *testing.T
	offsets []uint64
}

func runWithLog(t *testing.T, options virtual.Options, replicaCount uint32, settings *weirv1.LogSettings, test func(*testing.T, *keyedLog)) {
	t.Parallel()
	if options.Configure == nil {
		options.Configure = func(node *config.Node) { node.SegmentBytes = segmentBytes }
	}
	virtual.Run(t, options, func(t *testing.T, c *virtual.Cluster) {
		_, err := c.Admin().CreateLogs(t.Context(), &weirv1.CreateLogsRequest{Names: []string{logName}, ReplicaCount: replicaCount, Settings: settings})
		require.NoError(t, err)
		test(t, &keyedLog{Cluster: c, t: t})
	})
}

func newTrimmedSettings() *weirv1.LogSettings {
	return &weirv1.LogSettings{RetentionBytes: segmentBytes}
}

func buildBatch(number int) client.Batch {
	key := fmt.Sprint("order-", number)
	return client.Batch{Records: []client.Record{{Value: []byte(key)}}, IdempotencyKey: key}
}

func (l *keyedLog) storeKeys() {
	for range keyCount {
		result, err := l.Client.AppendBatch(l.t.Context(), logName, buildBatch(len(l.offsets)))
		require.NoError(l.t, err)
		require.False(l.t, result.Duplicate)
		l.offsets = append(l.offsets, result.Offset)
	}
}

// fillSegments appends enough for the earlier keys to get a file and, with newTrimmedSettings, to lose their records.
func (l *keyedLog) fillSegments() {
	for range 4 {
		_, err := l.Client.Append(l.t.Context(), logName, client.Record{Value: make([]byte, segmentBytes)})
		require.NoError(l.t, err)
		time.Sleep(time.Second)
	}
}

func (l *keyedLog) isTrimmed(ctx context.Context) error {
	description, err := l.Admin().DescribeLog(ctx, &weirv1.DescribeLogRequest{Name: logName})
	if err == nil && description.FirstOffset <= slices.Max(l.offsets) {
		return fmt.Errorf("firstOffset=%d", description.FirstOffset)
	}
	return err
}

// storeTrimmedKeys returns once a checkpoint has removed the records of new keys.
func (l *keyedLog) storeTrimmedKeys() {
	l.storeKeys()
	l.fillSegments()
	l.WaitUntil("the keys' records are trimmed", l.isTrimmed)
	time.Sleep(time.Minute)
}

func (l *keyedLog) requireDuplicates() {
	var calls sync.WaitGroup
	for number, offset := range l.offsets {
		calls.Go(func() {
			result, err := l.Client.AppendBatch(l.t.Context(), logName, buildBatch(number))
			assert.NoError(l.t, err)
			assert.Equal(l.t, client.AppendResult{Offset: offset, Duplicate: true}, result)
		})
	}
	calls.Wait()
}

func (l *keyedLog) waitForProblem(cause string) {
	l.WaitUntil("the status reports "+cause, func(ctx context.Context) error {
		status, err := l.Admin().GetStatus(ctx, &weirv1.GetStatusRequest{})
		if err == nil && !slices.ContainsFunc(status.Problems, func(problem *weirv1.Problem) bool { return problem.Cause == cause }) {
			return fmt.Errorf("problems=%v", status.Problems)
		}
		return err
	})
}

func listFiles(node *virtual.Node, part string) []string {
	return slices.DeleteFunc(node.Disk.ListFiles("/"), func(path string) bool { return !strings.Contains(path, part) })
}

// removeFiles stops node, and removes the files with part in their path.
func (l *keyedLog) removeFiles(node *virtual.Node, part string) {
	node.Stop()
	paths := listFiles(node, part)
	require.NotEmpty(l.t, paths)
	for _, path := range paths {
		require.NoError(l.t, node.Disk.RemoveFile(path))
	}
}

// blockKeyFiles keeps node from creating its first key file until unblock is called.
func (l *keyedLog) blockKeyFiles(node *virtual.Node) (unblock func()) {
	path := filepath.Join(filepath.Dir(filepath.Dir(listFiles(node, "/wal/")[0])), keyfiles.DirectoryName)
	require.Empty(l.t, listFiles(node, ".keyindex"))
	require.NoError(l.t, node.Disk.Files().RemoveAll(path))
	require.NoError(l.t, vfs.WriteFile(node.Disk.Files(), path, nil))
	return func() { require.NoError(l.t, node.Disk.RemoveFile(path)) }
}

func (l *keyedLog) recoverLog(node *virtual.Node, name string) {
	l.WaitUntil("the log is recovered", func(ctx context.Context) error {
		_, err := node.Admin.RecoverLog(ctx, &weirv1.RecoverLogRequest{Log: name, Confirm: true})
		return err
	})
}

// recoverLogFrom accepts what survivor lacks.
func (l *keyedLog) recoverLogFrom(survivor *virtual.Node) (response *weirv1.RecoverLogResponse) {
	l.WaitUntil("the log is recovered", func(ctx context.Context) (err error) {
		response, err = survivor.Admin.RecoverLog(ctx, &weirv1.RecoverLogRequest{Log: logName, Confirm: true, FromNode: survivor.Name})
		return err
	})
	return response
}

// waitForNewNodeID returns once node, which is one of three and has lost its WAL, has joined again.
func (l *keyedLog) waitForNewNodeID(node *virtual.Node) {
	l.WaitUntil("the node has joined again", func(ctx context.Context) error {
		status, err := l.ListOthers(node)[0].Admin.GetStatus(ctx, &weirv1.GetStatusRequest{})
		if err == nil && !slices.ContainsFunc(status.Nodes, func(s *weirv1.NodeStatus) bool { return s.Reachable && s.Node.Id > 3 }) {
			return fmt.Errorf("nodes=%v", status.Nodes)
		}
		return err
	})
}
