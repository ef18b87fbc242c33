package seeded

// This file draws overlapping faults during a loan and the fetch of history, and checks H1 to H3 on the disks meanwhile.

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/core/checkpoint"
	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/wal"
	"github.com/saltmarsh/weir/internal/sys/timer"
	"github.com/saltmarsh/weir/test/virtual"
	"github.com/saltmarsh/weir/test/virtual/disk"
)

const (
	// loanTime is enough for the controller to notice an absent node, wait for it, and lend a replica.
	loanTime = 17 * time.Second
	// missingSalt is in the name of the empty file of a missing range.
	missingSalt = originBits + 1
	// pieceGeneration is in the names of fetched files that are not part of the store yet.
	pieceGeneration   = 1 << 30
	copyCheckInterval = 250 * time.Millisecond
)

// lendReplica takes a node of a log away for longer than a restart. No fault of this action destroys data.
func (s *scenario) lendReplica() {
	s.restoreHealth()
	log := s.drawLog()
	description := s.describeSettledLog(log)
	if limits := description.Settings; limits.GetRetentionBytes()+limits.GetRetentionMs() == 0 {
		defer s.startCopyChecks(ids.LogID(description.Id))()
	}
	takeAway := func(node *virtual.Node) {
		drawElement(s.random, node.Kill, node.LosePower, func() { s.freezeNode(node) }, func() { s.hangDisk(node) })()
	}
	replicas := s.shuffleNodes(s.ListReplicas(description))
	takeAway(replicas[0])
	s.sleepBetween(loanTime-5*time.Second, loanTime)
	for range 3 {
		drawElement(s.random,
			func() { takeAway(drawElement(s.random, replicas...)) }, func() { s.moveReplicaOfLog(log) },
			s.healFaults, s.restartNode, s.crashNode, s.partitionNodes, s.slowDisk, s.transferLeader, s.changeReplicaCount,
		)()
		s.sleepBetween(0, drawElement(s.random, time.Second, time.Second, loanTime))
	}
	s.checkProgress()
	s.restoreHealth()
	s.describeSettledLog(log)
}

// startCopyChecks checks the disks of the members until the returned function is called.
func (s *scenario) startCopyChecks(log ids.LogID) (stop func()) {
	checker := &copyChecker{log: log, skipUploaded: func(offset uint64) uint64 { return s.skipUploaded(log, offset) }, nodes: slices.Clone(s.members), holders: map[tailReplica][]*virtual.Node{}}
	ctx, cancel := context.WithCancel(s.t.Context())
	result := make(chan error)
	go func() {
		var err error
		for err == nil && timer.Wait(ctx, copyCheckInterval) {
			err = checker.checkCopies()
		}
		result <- err
	}()
	return func() {
		cancel()
		require.NoError(s.t, <-result)
		s.t.Logf("tailCheckCount=%d", checker.tailCheckCount)
	}
}

// offsetRange is the offsets from start up to, and not including, end.
type offsetRange struct{ start, end uint64 }

func (r offsetRange) contains(offset uint64) bool { return r.start <= offset && offset < r.end }

// storeLayout is what the names of a store's files say.
type storeLayout struct {
	// firstOffset is math.MaxUint64 without a file.
	firstOffset uint64
	missing     []offsetRange
}

// readStoreLayout interprets the file names of log as the store does when it opens.
func readStoreLayout(nodeDisk *disk.Disk, log ids.LogID) storeLayout {
	return computeStoreLayout(
		slices.DeleteFunc(listSegmentFiles(nodeDisk), func(file storeFile) bool { return file.log != log }),
		func() uint64 { return readCheckpointOffset(nodeDisk, log) },
	)
}

// computeStoreLayout calls getCheckpointOffset only if the last file is a missing range, whose end no name records.
func computeStoreLayout(files []storeFile, getCheckpointOffset func() uint64) storeLayout {
	files = slices.DeleteFunc(files, func(file storeFile) bool { return file.generation == pieceGeneration })
	// A fetched segment replaces the missing range with the same startByte, which has a lower salt.
	slices.SortFunc(files, func(a, b storeFile) int {
		return cmp.Or(cmp.Compare(a.startByte, b.startByte), cmp.Compare(a.salt, b.salt))
	})
	layout := storeLayout{firstOffset: math.MaxUint64}
	for index, file := range files {
		if file.salt == missingSalt {
			var endOffset uint64
			if index+1 < len(files) {
				endOffset = files[index+1].startOffset
			} else {
				endOffset = getCheckpointOffset()
			}
			if endOffset <= file.startOffset {
				continue
			}
			layout.missing = append(layout.missing, offsetRange{file.startOffset, endOffset})
		}
		layout.firstOffset = min(layout.firstOffset, file.startOffset)
	}
	return layout
}

// readCheckpointOffset returns the next offset of the durable checkpoint of log, or 0 without a readable one.
func readCheckpointOffset(nodeDisk *disk.Disk, log ids.LogID) uint64 {
	state, err := readLogState(nodeDisk, log)
	if err != nil || state == nil {
		return 0
	}
	saved, _ := checkpoint.Decode(state.Checkpoint) // A replica without one has the empty state.
	applied, err := sequencer.DecodeAppliedState(saved.Sequencer)
	if err != nil {
		return 0
	}
	return applied.NextOffset()
}

func TestStoreLayoutHasOnlyRecordsOfStore(t *testing.T) {
	missingRange := storeFile{salt: missingSalt}
	firstSegment := storeFile{salt: missingSalt + 1}
	firstPiece := storeFile{generation: pieceGeneration, salt: missingSalt + 1}
	tailSegment := storeFile{startByte: 900, startOffset: 9, salt: missingSalt + 1}
	withoutHistory := storeLayout{missing: []offsetRange{{0, 9}}}
	for name, testCase := range map[string]struct {
		files            []storeFile
		checkpointOffset uint64
		expected         storeLayout
	}{
		"installed tail without a segment": {[]storeFile{missingRange}, 9, withoutHistory},
		"uninstalled tail":                 {[]storeFile{missingRange}, 0, storeLayout{firstOffset: math.MaxUint64}},
		"uncommitted piece":                {[]storeFile{missingRange, firstPiece, tailSegment}, 9, withoutHistory},
		"committed piece":                  {[]storeFile{firstSegment, missingRange, tailSegment}, 9, storeLayout{}},
	} {
		layout := computeStoreLayout(testCase.files, func() uint64 { return testCase.checkpointOffset })
		require.Equal(t, testCase.expected, layout, name)
	}
}

func (l storeLayout) isMissing(offset uint64) bool {
	return slices.ContainsFunc(l.missing, func(r offsetRange) bool { return r.contains(offset) })
}

// tailReplica is a voter that has never had the log's first record.
type tailReplica struct {
	id          ids.ReplicaID
	firstOffset uint64
}

// copyChecker checks one log, whose retention removes nothing, from what a power loss would leave of the WALs.
type copyChecker struct {
	log   ids.LogID
	nodes []*virtual.Node
	// skipUploaded returns the first offset from offset on that no segment object has. H1 and H3 accept one in place of replicas.
	skipUploaded func(offset uint64) uint64
	// holders has the members that had the first record while a tailReplica voted.
	holders        map[tailReplica][]*virtual.Node
	tailCheckCount int
}

func (c *copyChecker) checkCopies() error {
	layouts := map[*virtual.Node]storeLayout{}
	hasTail := false
	for _, node := range c.nodes {
		layouts[node] = readStoreLayout(node.Disk, c.log)
		hasTail = hasTail || len(layouts[node].missing) > 0
	}
	if !hasTail {
		clear(c.holders)
		return nil
	}
	c.tailCheckCount++
	configuration, hosts, err := c.readConfiguration()
	if err != nil {
		return err
	}
	former := maps.Clone(c.holders)
	clear(c.holders)
	for _, voter := range configuration.Voters {
		layout := layouts[hosts[voter]]
		for _, missing := range layout.missing {
			offset := c.skipUploaded(missing.start)
			hasOffset := func(id ids.ReplicaID) bool { return !layouts[hosts[id]].isMissing(offset) }
			if offset < missing.end && !configuration.LeaveJoint().HasQuorum(hasOffset) {
				return fmt.Errorf("H1, H2: offset=%d is missing on a majority of voters=%v", offset, configuration.Voters)
			}
		}
		if !layout.isMissing(layout.firstOffset) {
			continue
		}
		tail := tailReplica{voter, layout.firstOffset}
		offset := c.skipUploaded(tail.firstOffset)
		hasRecord := func(node *virtual.Node) bool {
			return node != nil && layouts[node].firstOffset <= offset && !layouts[node].isMissing(offset)
		}
		for _, holder := range former[tail] {
			if (layouts[holder].firstOffset > offset && layout.isMissing(offset)) || (offset == tail.firstOffset && !hasRecord(holder)) {
				return fmt.Errorf("H3: %s has deleted offset=%d, which voter=%v lacks", holder.Name, offset, voter)
			}
		}
		c.holders[tail] = former[tail]
		for _, member := range configuration.Members() {
			if node := hosts[member]; hasRecord(node) && !slices.Contains(c.holders[tail], node) && c.hasAccepted(node, offset) {
				c.holders[tail] = append(c.holders[tail], node)
			}
		}
	}
	return nil
}

// hasAccepted reports whether node's WAL may cover offset. Otherwise its files are those of a transfer that it has not
// installed, which is no copy: a power loss can remove them.
func (c *copyChecker) hasAccepted(node *virtual.Node, offset uint64) bool {
	state, err := readLogState(node.Disk, c.log)
	if err != nil || state == nil {
		return true
	}
	saved, _ := checkpoint.Decode(state.Checkpoint)
	applied, err := sequencer.DecodeAppliedState(saved.Sequencer)
	isAppend := func(entry raft.Entry) bool { return entry.Kind == raft.EntryClient }
	return err != nil || applied.NextOffset() > offset || slices.ContainsFunc(state.Entries, isAppend)
}

// readConfiguration returns the configuration of the most up-to-date log, and the node of each replica that has one.
func (c *copyChecker) readConfiguration() (newest raft.Configuration, hosts map[ids.ReplicaID]*virtual.Node, err error) {
	hosts = map[ids.ReplicaID]*virtual.Node{}
	var newestEnd raft.Position
	for _, node := range c.nodes {
		state, err := readLogState(node.Disk, c.log)
		if err != nil {
			return newest, nil, fmt.Errorf("read the WAL of %s: %w", node.Name, err)
		}
		if state == nil {
			continue
		}
		hosts[state.Replica] = node
		saved, _ := checkpoint.Decode(state.Checkpoint) // A replica without one has the configuration in its entries.
		end, configuration := raft.Position{Term: saved.Term, Index: saved.Index}, saved.Configuration
		for _, entry := range state.Entries {
			end = raft.Position{Term: entry.Term, Index: entry.Index}
			if entry.Kind == raft.EntryConfig {
				configuration, _, _ = raft.DecodeConfiguration(entry.Data)
			}
		}
		if end.Reaches(newestEnd) {
			newestEnd, newest = end, configuration
		}
	}
	return newest, hosts, nil
}

// readLogState returns nil if the WAL has no replica of log.
func readLogState(nodeDisk *disk.Disk, log ids.LogID) (*wal.LogState, error) {
	clone := nodeDisk.Clone()
	for _, path := range clone.ListFiles(virtual.DataDirectory) {
		if filepath.Base(filepath.Dir(path)) != "wal" {
			continue
		}
		opened, recovered, err := wal.Open(wal.Options{FS: clone.Files(), Directory: filepath.Dir(path)})
		if err != nil {
			return nil, err
		}
		return recovered.Logs[log], opened.Close()
	}
	return nil, nil
}
