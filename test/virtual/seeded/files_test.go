package seeded

// This file checks the files of the stores. See docs/formats.md for their names.

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/saltmarsh/weir/internal/core/checkpoint"
	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/apply"
	"github.com/saltmarsh/weir/internal/storage/vfs"
	"github.com/saltmarsh/weir/internal/storage/wal"
	"github.com/saltmarsh/weir/test/virtual"
	"github.com/saltmarsh/weir/test/virtual/disk"
)

const (
	// The low bits of a salt are its origin. A file with a higher origin than originConversion has frames of version 2.
	originBits       = 3
	originConversion = 1
)

// storeFile is what the name of a segment or a manifest says. salt is 0 for a manifest and for an unmasked segment.
type storeFile struct {
	path                                     string
	log                                      ids.LogID
	generation, startByte, startOffset, salt uint64
}

func isInStore(path string) bool { return filepath.Base(filepath.Dir(path)) == "store" }

func parseStoreFile(path string) storeFile {
	file := storeFile{path: path}
	var ignored uint64
	// The scan ends early for a name with fewer fields.
	_, _ = fmt.Sscanf(filepath.Base(path), "%x-%x-%x-%x-%x-%x-%x",
		&file.log, &file.generation, &file.startByte, &file.startOffset, &ignored, &ignored, &file.salt)
	return file
}

// listSegmentFiles sorts its result by startByte.
func listSegmentFiles(nodeDisk *disk.Disk) (files []storeFile) {
	for _, path := range nodeDisk.ListFiles(virtual.DataDirectory) {
		if isInStore(path) && filepath.Ext(path) == ".seg" {
			files = append(files, parseStoreFile(path))
		}
	}
	slices.SortFunc(files, func(a, b storeFile) int { return cmp.Compare(a.startByte, b.startByte) })
	return files
}

type storeID struct {
	nodeName string
	log      ids.LogID
}

type walLocation struct {
	disk      *disk.Disk
	directory string
}

// fileChecker checks, at the creation of each masked file or manifest, that v0.3.0 can no longer run on its store.
type fileChecker struct {
	isUpgradeAllowed *atomic.Bool
	// isRestoring means that a new log gets its first frames from a backup, where they follow the upgrade entry of their source.
	isRestoring atomic.Bool

	mutex sync.Mutex
	// wals has the WAL of the directory in which each node has last created a file.
	wals          map[string]walLocation
	hasMaskedFile map[ids.LogID]bool
	isConverted   map[storeID]bool
	violations    error
	// maxLog is the highest log that has created a file outside a restore. A restore gives its log a higher ID.
	maxLog ids.LogID
}

func newFileChecker(isUpgradeAllowed *atomic.Bool) *fileChecker {
	return &fileChecker{
		isUpgradeAllowed: isUpgradeAllowed,
		wals:             map[string]walLocation{}, hasMaskedFile: map[ids.LogID]bool{}, isConverted: map[storeID]bool{},
	}
}

func (c *fileChecker) getViolations() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.violations
}

func (c *fileChecker) countConvertedStores() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.isConverted)
}

func (c *fileChecker) listMaskedLogs() []ids.LogID {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Collect(maps.Keys(c.hasMaskedFile))
}

func (c *fileChecker) checkCreation(nodeName string, nodeDisk *disk.Disk, path string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if filepath.Base(filepath.Dir(path)) == "wal" {
		c.wals[nodeName] = walLocation{nodeDisk, filepath.Dir(path)}
	}
	if !isInStore(path) || c.violations != nil {
		return
	}
	c.wals[nodeName] = walLocation{nodeDisk, filepath.Join(path, "../../wal")}
	if err := c.checkFormat(nodeName, parseStoreFile(path)); err != nil {
		c.violations = fmt.Errorf("node=%s has created %s: %w", nodeName, path, err)
	}
}

// checkFormat requires mutex.
func (c *fileChecker) checkFormat(nodeName string, file storeFile) error {
	id := storeID{nodeName, file.log}
	if !c.isRestoring.Load() {
		c.maxLog = max(c.maxLog, file.log)
	}
	switch {
	case filepath.Ext(file.path) == ".manifest" && !c.hasMaskedFile[file.log]:
		return errors.New("the log has no masked file")
	case file.salt == 0:
		return nil
	case !c.isUpgradeAllowed.Load():
		return errors.New("the cluster version is 3")
	case file.salt&originBits == originConversion && !c.isConverted[id]:
		c.isConverted[id] = true
		if isCheckpointed, _, err := findUpgradeEntry(c.wals[nodeName], file.log); !isCheckpointed {
			return errors.Join(errors.New("no durable checkpoint of the node covers the upgrade entry"), err)
		}
	case !c.hasMaskedFile[file.log] && (!c.isRestoring.Load() || file.log <= c.maxLog):
		// A replica may apply a committed entry before its own WAL has synced it.
		hasEntry := func(location walLocation) bool {
			_, isDurable, _ := findUpgradeEntry(location, file.log) // The WAL of one node may be damaged.
			return isDurable
		}
		if !slices.ContainsFunc(slices.Collect(maps.Values(c.wals)), hasEntry) {
			return errors.New("no node has a durable upgrade entry")
		}
	}
	c.hasMaskedFile[file.log] = true
	return nil
}

// findUpgradeEntry examines what a power loss would leave of the WAL at location.
func findUpgradeEntry(location walLocation, log ids.LogID) (isCheckpointed, isDurable bool, err error) {
	opened, recovered, err := wal.Open(wal.Options{FS: location.disk.Clone().Files(), Directory: location.directory})
	if err != nil {
		return false, false, err
	}
	defer func() { err = errors.Join(err, opened.Close()) }()
	logState := recovered.Logs[log]
	if logState == nil {
		return false, false, fmt.Errorf("the WAL has no log %d", log)
	}
	if logState.Checkpoint != nil {
		saved, decodeErr := checkpoint.Decode(logState.Checkpoint)
		state, stateErr := apply.DecodeState(saved)
		if err := errors.Join(decodeErr, stateErr); err != nil {
			return false, false, err
		}
		isCheckpointed = state.Sequencer.IsUpgraded()
	}
	return isCheckpointed, isCheckpointed || slices.ContainsFunc(logState.Entries, func(entry raft.Entry) bool {
		var payload sequencer.Payload
		return entry.Kind == raft.EntryControl && payload.Decode(entry.Data) == nil && payload.Command == sequencer.CommandBeginHistory
	}), nil
}

// sealedSegment is a segment of frame version 2 that has a successor.
type sealedSegment struct {
	storeFile
	nodeName string
	endByte  uint64
	frames   []byte
}

// readSealedSegments omits a first segment whose beginning the store has trimmed or lost, since its files are local. It also
// omits the last segment, which keeps the two files that a tail has caused until the next one begins.
func readSealedSegments(node *virtual.Node, log ids.LogID) (segments []sealedSegment, err error) {
	files := slices.DeleteFunc(listSegmentFiles(node.Disk), func(file storeFile) bool { return file.log != log })
	for len(files) > 0 && files[0].salt&originBits == originBits {
		files = files[1:]
	}
	for len(files) > 0 && files[len(files)-1].salt&originBits == originBits {
		files = files[:len(files)-1]
	}
	for index := 0; index+1 < len(files); index++ {
		file := files[index]
		if file.salt&originBits <= originConversion {
			continue
		}
		segment := sealedSegment{storeFile: file, nodeName: node.Name, endByte: files[index+1].startByte}
		// Padding, or the former content of a reused file, may follow the frames.
		segment.frames, err = readPrefix(node.Disk.Files(), file.path, segment.endByte-segment.startByte)
		if err != nil {
			return nil, err
		}
		segments = append(segments, segment)
	}
	return segments, nil
}

// readPrefix returns the first sizeBytes of a file, or all of a shorter one. As in the store, an unreadable block reads as
// zeros. It then differs from the other replicas unless it held only zeros, in which case its frame is intact and gets no repair.
func readPrefix(fileSystem vfs.FS, path string, sizeBytes uint64) ([]byte, error) {
	file, err := fileSystem.Open(path, vfs.ReadOnly)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	data := make([]byte, sizeBytes)
	count, err := vfs.ReadAroundDamage(file, data, 0, func(int64) {})
	return data[:count], err
}

// checkSealedSegments requires that sealed segments which overlap have the same bounds, salt and content on all replicas.
// Their indexes may differ in the seek positions.
func (s *scenario) checkSealedSegments() {
	for _, log := range s.logs {
		var segments []sealedSegment
		description := s.describeSettledLog(log)
		s.WaitUntil("the sealed segments are equal", func(context.Context) error {
			segments = nil
			for _, node := range s.ListReplicas(description) {
				own, err := readSealedSegments(node, ids.LogID(description.Id))
				if err != nil {
					return err
				}
				segments = append(segments, own...)
			}
			return compareSegments(segments)
		})
		s.t.Logf("sealedSegmentCount=%d", len(segments))
	}
}

func compareSegments(segments []sealedSegment) error {
	for index, a := range segments {
		for _, b := range segments[:index] {
			if a.endByte <= b.startByte || b.endByte <= a.startByte {
				continue
			}
			if a.startByte != b.startByte || a.endByte != b.endByte || a.salt != b.salt || !bytes.Equal(a.frames, b.frames) {
				return fmt.Errorf("%s on %s with endByte=%d differs from %s on %s with endByte=%d",
					a.path, a.nodeName, a.endByte, b.path, b.nodeName, b.endByte)
			}
		}
	}
	return nil
}
