package sweep

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/record"
	"github.com/saltmarsh/weir/internal/storage/store"
	"github.com/saltmarsh/weir/internal/storage/vfs"
	"github.com/saltmarsh/weir/test/virtual"
)

const (
	otherLog = "orders"
	// The histories of testLog have sharedRecordCount records in common, and foreignRecordCount each.
	sharedRecordCount, foreignRecordCount = 6, 18
	// longValueIndex is that of a record that spans several blocks.
	longValueIndex = 10
	// conversionDelay outlasts the conversion of small stores after the cluster version has risen.
	conversionDelay = time.Minute
)

// storeFile is a file of one log's store.
type storeFile struct {
	path string
	// startByte is the stream position of a segment's first byte.
	startByte int
	content   []byte
}

func (f storeFile) isSegment() bool { return filepath.Ext(f.path) == ".seg" }

func (f storeFile) countBlocks() int { return (len(f.content) + vfs.BlockBytes - 1) / vfs.BlockBytes }

// foreignScenario is a cluster whose testLog has had a forced recovery, and whose target is stopped.
type foreignScenario struct {
	*virtual.Cluster
	t      *testing.T
	target *virtual.Node
	// values holds the records of testLog by offset, and intact the offsets that are yet to be served.
	values map[uint64]string
	intact map[uint64]bool
	// embeddedFrames is a valid beginning of a stream, and part of the value at longValueIndex.
	embeddedFrames []byte
	// files are those of testLog on target. The other two have records of the same sizes at about the same positions.
	files, olderFiles, otherLogFiles []storeFile
}

// runForeignScenario writes the records in the current format or, with isConverted, at cluster version 3.
func runForeignScenario(t *testing.T, isConverted bool, test func(*foreignScenario)) {
	virtual.Run(t, virtual.Options{NodeCount: 6}, func(t *testing.T, c *virtual.Cluster) {
		s := &foreignScenario{Cluster: c, t: t, intact: map[uint64]bool{}}
		s.embeddedFrames = encodeFrames(store.Position{}, 2*vfs.BlockBytes)
		spare := c.Nodes[len(c.Nodes)-1]
		if isConverted {
			spare = holdClusterVersion3(c)
		}
		s.writeHistories()
		spare.Start()
		s.waitForEqualReplicas()
		time.Sleep(conversionDelay)
		s.keepCatalogMajority()
		require.NoError(t, checkConverted(s.target))
		s.otherLogFiles = s.readStoreFiles(c.FindLeader(otherLog), otherLog)
		s.target.Stop()
		s.files = s.readStoreFiles(s.target, testLog)
		test(s)
	})
}

// encodeFrames returns at least minBytes of valid frames from position start.
func encodeFrames(start store.Position, minBytes int) (frames []byte) {
	batch := store.Batch{
		Timestamp: time.Now().Add(time.Hour).UnixNano(), RecordCount: 1,
		Records: record.Append(nil, record.Record{Value: []byte("embedded")}),
	}
	for len(frames) < minBytes {
		frames, start = store.AppendFrame(frames, start, batch)
	}
	return frames
}

// appendValues appends the records with the indexes in [from, limit), and returns their values by offset. Each holds a frame.
func (s *foreignScenario) appendValues(node *virtual.Node, log, label string, from, limit uint64) map[uint64]string {
	values := map[uint64]string{}
	for index := from; index < limit; index++ {
		frames := encodeFrames(store.Position{Offset: index + 1}, 1)
		if index == longValueIndex {
			frames = s.embeddedFrames
		}
		value := fmt.Sprintf("%-7s%02d%s%s%s", label, index, strings.Repeat("x", 500), frames, strings.Repeat("y", 500))
		if index == sharedRecordCount {
			value = value[:9] // Its frame is smaller than the seal that a forced recovery writes at its position.
		}
		request := &weirv1.AppendRequest{Log: log, IdempotencyKey: value[:9], Records: []*weirv1.Record{{Value: []byte(value)}}}
		s.WaitUntil("the append", func(ctx context.Context) error {
			response, err := node.Logs.Append(ctx, request)
			if err == nil {
				values[response.Offset] = value
			}
			return err
		})
	}
	return values
}

func (s *foreignScenario) writeHistories() {
	s.WaitUntil("the logs exist", func(ctx context.Context) error {
		request := &weirv1.CreateLogsRequest{Names: []string{testLog, otherLog}, ReplicaCount: 3, IfAbsent: true}
		_, err := s.Admin().CreateLogs(ctx, request)
		return err
	})
	replicas := s.FindReplicas(testLog)
	s.target = replicas[2]
	s.appendValues(s.target, otherLog, "other", 0, foreignRecordCount)
	s.values = s.appendValues(s.target, testLog, "shared", 0, sharedRecordCount)
	time.Sleep(checkpointDelay)
	s.target.Stop()
	s.appendValues(replicas[0], testLog, "older", sharedRecordCount, foreignRecordCount)
	time.Sleep(checkpointDelay)
	s.olderFiles = s.readStoreFiles(replicas[0], testLog)
	replicas[0].Stop()
	replicas[1].Stop()
	s.target.Start()
	time.Sleep(minorityDuration)
	s.forceRecovery(s.target)
	maps.Copy(s.values, s.appendValues(s.target, testLog, "current", sharedRecordCount, foreignRecordCount))
	for offset := range s.values {
		s.intact[offset] = true
	}
	replicas[0].Start()
	replicas[1].Start()
	time.Sleep(minorityDuration)
	for _, archive := range s.listArchives() {
		_, err := s.Admin().DeleteArchive(s.t.Context(), &weirv1.DeleteArchiveRequest{Node: archive.Node, Id: archive.Id})
		require.NoError(s.t, err)
	}
}

// keepCatalogMajority moves a replica of testLog if all three are on voters of the catalog, which must admit the target
// without them.
func (s *foreignScenario) keepCatalogMajority() {
	nonVoter := s.ListOthers(s.FindReplicas(catalog.CatalogLogName)...)[0]
	replicas := s.FindReplicas(testLog)
	if slices.Contains(replicas, nonVoter) {
		return
	}
	source := replicas[slices.IndexFunc(replicas, func(node *virtual.Node) bool { return node != s.target })]
	_, err := s.Admin().MoveReplica(s.t.Context(), &weirv1.MoveReplicaRequest{Log: testLog, FromNode: source.Name, ToNode: nonVoter.Name})
	require.NoError(s.t, err)
	s.waitForEqualReplicas()
}

func (s *foreignScenario) forceRecovery(survivor *virtual.Node) {
	s.WaitUntil("the recovery", func(ctx context.Context) error {
		_, err := survivor.Admin.RecoverLog(ctx, &weirv1.RecoverLogRequest{Log: testLog, FromNode: survivor.Name, Confirm: true})
		return err
	})
}

// waitForEqualReplicas also starts the repair of damage that nothing has read yet.
func (s *foreignScenario) waitForEqualReplicas() {
	s.WaitUntil("the replicas are equal", s.CompareReplicas)
	s.WaitUntilHealthy()
	s.WaitUntil("the replicas are equal", s.CompareReplicas)
}

func (s *foreignScenario) listArchives() (archives []*weirv1.Archive) {
	status, err := s.Admin().GetStatus(s.t.Context(), &weirv1.GetStatusRequest{})
	require.NoError(s.t, err)
	for _, node := range status.Nodes {
		archives = append(archives, node.Archives...)
	}
	return archives
}

// readStoreFiles returns the files of log on node in stream order.
func (s *foreignScenario) readStoreFiles(node *virtual.Node, log string) (files []storeFile) {
	description, err := s.Admin().DescribeLog(s.t.Context(), &weirv1.DescribeLogRequest{Name: log})
	require.NoError(s.t, err)
	for _, path := range node.Disk.ListFiles(virtual.DataDirectory) {
		fields := strings.Split(filepath.Base(path), "-")
		if fields[0] != strconv.FormatUint(description.Id, 16) || filepath.Base(filepath.Dir(path)) != "store" {
			continue
		}
		file := storeFile{path: path}
		if file.isSegment() {
			startByte, err := strconv.ParseInt(fields[2], 16, 32)
			require.NoError(s.t, err)
			file.startByte = int(startByte)
		}
		file.content, err = vfs.ReadFile(node.Disk.Files(), path)
		require.NoError(s.t, err)
		files = append(files, file)
	}
	require.NotEmpty(s.t, files, "log %q has no files on %s", log, node.Name)
	slices.SortStableFunc(files, func(a, b storeFile) int { return cmp.Compare(a.startByte, b.startByte) })
	return files
}

func (s *foreignScenario) findLargestSegment() storeFile {
	segments := slices.DeleteFunc(slices.Clone(s.files), func(file storeFile) bool { return !file.isSegment() })
	return slices.MaxFunc(segments, func(a, b storeFile) int { return cmp.Compare(len(a.content), len(b.content)) })
}
