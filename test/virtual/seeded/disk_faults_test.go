package seeded

import (
	"errors"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/saltmarsh/weir/internal/storage/vfs"
	"github.com/saltmarsh/weir/test/virtual"
	"github.com/saltmarsh/weir/test/virtual/disk"
)

func (s *scenario) slowDisk() {
	node := s.drawMember()
	speed := drawElement(s.random,
		disk.Speed{SyncLatency: drawDuration(s.random, 0, 400*time.Millisecond)},
		disk.Speed{SyncLatency: 20 * time.Millisecond, BytesPerSecond: 1 << 20},
		disk.Speed{OperationsPerSecond: 50},
		disk.Speed{SyncLatency: time.Hour},
	)
	s.setDiskSpeed(node, speed)
}

// hangDisk blocks the syncs of node, or all its reads and writes too.
func (s *scenario) hangDisk(node *virtual.Node) {
	s.setDiskSpeed(node, disk.Speed{SyncLatency: time.Hour, BytesPerSecond: s.random.Int64N(2)})
}

func (s *scenario) setDiskSpeed(node *virtual.Node, speed disk.Speed) {
	s.logEvent("slows the disk", "node", node.Name, "speed", speed)
	s.recordFault(speed.SyncLatency < time.Hour, node)
	node.Disk.SetSpeed(speed)
}

func (s *scenario) fillDisk(node *virtual.Node) {
	s.logEvent("fills the disk", "node", node.Name)
	s.recordFault(false, node)
	node.Disk.SetFull(true)
}

// drawDiskVictims returns one, two or all members.
func (s *scenario) drawDiskVictims() []*virtual.Node {
	return s.shuffleNodes(s.members)[:drawElement(s.random, 1, 2, len(s.members))]
}

func (s *scenario) fillDisks() {
	for _, node := range s.drawDiskVictims() {
		s.fillDisk(node)
	}
}

// failDiskOperations makes one or all of the next writes or syncs of some disks fail with EIO. Their nodes may exit.
// They then crash, so that an append that was acknowledged in spite of an error can be lost.
func (s *scenario) failDiskOperations() {
	nodes := s.drawDiskVictims()
	failing := drawElement(s.random, vfs.OpWrite, vfs.OpSync)
	isLasting := s.drawBool()
	for _, node := range nodes {
		s.requireNoExit(node)
		var remainingCount atomic.Int64
		remainingCount.Store(1 + s.random.Int64N(20))
		s.logEvent("injects EIO", "node", node.Name, "operation", failing, "is_lasting", isLasting)
		node.Disk.Files().SetHook(func(operation vfs.Operation, _ string) error {
			if operation != failing {
				return nil
			}
			if count := remainingCount.Add(-1); count == 0 || (count < 0 && isLasting) {
				return syscall.EIO
			}
			return nil
		})
	}
	s.sleepBetween(500*time.Millisecond, 1500*time.Millisecond)
	s.crashNodes(nodes...)
	for _, node := range nodes {
		node.Disk.Files().SetHook(nil)
		if !errors.Is(node.ExitError(), syscall.EIO) {
			s.requireNoExit(node)
		}
		node.Start()
	}
	s.hasRestartedNode = true
}
