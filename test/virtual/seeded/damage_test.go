package seeded

import (
	"bytes"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/storage/vfs"
	"github.com/saltmarsh/weir/test/virtual"
	"github.com/saltmarsh/weir/test/virtual/disk"
)

// walWrite is a write to a WAL segment, without its padding.
type walWrite struct {
	path      string
	offset    int64
	sizeBytes int
}

type diskState struct {
	backup    *disk.Disk
	lastWrite atomic.Pointer[walWrite]
}

func observeDisk(node *virtual.Node) *diskState {
	state := &diskState{backup: node.Disk.Clone()}
	node.ObserveWrites(func(write disk.Write) {
		if !strings.Contains(write.Path, "/wal/segment-") {
			return
		}
		firstBlock := write.Data[:min(len(write.Data), vfs.BlockBytes)]
		if sizeBytes := len(bytes.TrimRight(firstBlock, "\x00")); sizeBytes > 0 {
			state.lastWrite.Store(&walWrite{path: write.Path, offset: write.Offset, sizeBytes: sizeBytes})
		}
	})
	return state
}

func (s *scenario) backUpDisks() {
	for _, node := range s.members {
		s.disks[node].backup = node.Disk.Clone()
	}
}

// damageDisk makes the disk of a stopped node lose synced data, in a way that leaves a trace.
func (s *scenario) damageDisk(node *virtual.Node) {
	require.Nil(s.t, s.damagedNode)
	s.damagedNode = node
	s.hasDamagedDisk = true
	kinds := []string{"empty", "restored", "restored in place"}
	write := s.disks[node].lastWrite.Load()
	if write != nil && measureFile(node, write.path) > write.offset {
		kinds = append(kinds, "last write damaged", "last write damaged", "last write unreadable", "newest WAL file removed")
	}
	paths := slices.DeleteFunc(node.Disk.ListFiles("/"), func(path string) bool { return measureFile(node, path) == 0 })
	var path string
	if len(paths) > 0 {
		path = drawElement(s.random, paths...)
		kinds = append(kinds, "any file damaged", "any file unreadable", "any file removed")
	}
	if node.Settings.FaultInjection {
		// vfs.FaultFS reads a block before it overwrites it, so it could not repair one.
		kinds = slices.DeleteFunc(kinds, func(kind string) bool { return strings.HasSuffix(kind, "unreadable") })
	}
	kind := drawElement(s.random, kinds...)
	s.logEvent("damages the disk", "node", node.Name, "kind", kind, "last_write", write, "any_file", path)
	switch kind {
	case "empty":
		node.Disk = disk.New()
	case "restored", "restored in place":
		require.NoError(s.t, node.Disk.RestoreFiles(s.disks[node].backup, kind == "restored in place"))
	case "last write damaged":
		require.NoError(s.t, node.Disk.FlipBit(write.path, write.offset+int64(s.random.IntN(write.sizeBytes))))
	case "last write unreadable":
		require.NoError(s.t, node.Disk.Files().SetUnreadable(write.path, write.offset, 1))
	case "newest WAL file removed":
		require.NoError(s.t, node.Disk.RemoveFile(write.path))
	case "any file damaged":
		require.NoError(s.t, node.Disk.FlipBit(path, s.random.Int64N(measureFile(node, path))))
	case "any file unreadable":
		require.NoError(s.t, node.Disk.Files().SetUnreadable(path, s.random.Int64N(measureFile(node, path)), 1))
	case "any file removed":
		require.NoError(s.t, node.Disk.RemoveFile(path))
	}
}

// measureFile returns 0 for a missing file.
func measureFile(node *virtual.Node, path string) (sizeBytes int64) {
	info, _ := node.Disk.Files().Stat(path)
	return info.Size
}

func (s *scenario) damageAnyDisk() {
	if s.damagedNode != nil {
		s.restoreHealth()
	}
	node := s.drawMember()
	s.crashNodes(node)
	s.damageDisk(node)
	s.startNode(node)
}

// damageHolder lets a bare majority acknowledge appends. One of these holders then loses data, and meets the replicas
// that lag while the other holders are unreachable. Together they are a majority that must not elect a leader.
func (s *scenario) damageHolder() {
	s.restoreHealth()
	log := s.drawLog()
	holders, lagging := s.drawMajority(s.FindReplicas(log.name))
	holders = s.shuffleNodes(holders)
	victim := holders[0]
	if s.drawBool() {
		s.backUpDisks()
	}
	s.crashNodes(lagging...)
	s.sleepBetween(100*time.Millisecond, 1500*time.Millisecond)
	s.waitForAcknowledgement(log)
	if s.drawBool() {
		s.crashNodes(holders[1:]...)
	} else {
		s.isolateNodes(holders[1:])
	}
	drawElement(s.random, victim.Kill, victim.Kill, victim.LosePower, victim.Stop)()
	s.damageDisk(victim)
	for _, node := range s.shuffleNodes(append(slices.Clone(lagging), victim)) {
		s.startNode(node)
	}
	s.sleepBetween(0, time.Second)
	if s.drawBool() {
		// What the node has found out about its disk must survive another crash.
		s.crashNodes(victim)
		s.startNode(victim)
	}
	s.sleepBetween(2*time.Second, 4*time.Second)
}

// rollBackDisk restores a block-level copy, which leaves no trace. Only the other nodes can reveal it, so they stay up.
func (s *scenario) rollBackDisk() {
	s.restoreHealth()
	node := s.drawMember()
	s.crashNodes(node)
	s.logEvent("rolls the disk back", "node", node.Name)
	node.Disk = s.disks[node].backup.Clone()
	s.restoreHealth()
}
