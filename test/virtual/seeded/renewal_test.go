package seeded

import (
	"bytes"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/vfs"
	"github.com/saltmarsh/weir/test/virtual"
	"github.com/saltmarsh/weir/test/virtual/disk"
)

// idleCheckpointTime is the time within which an idle replica makes its stored records durable.
const idleCheckpointTime = 15 * time.Second

// damageRecentRecord lets a bare majority store keyed records, and restarts one of these holders with a damaged byte in a recent record. Its
// replica can often not start, and must stay until the replicas that lag have the records.
func (s *scenario) damageRecentRecord() {
	s.restoreHealth()
	log := s.drawLog()
	description := s.describeSettledLog(log)
	holders, lagging := s.drawMajority(s.ListReplicas(description))
	if len(lagging) == 0 || log.mayTrim() {
		return
	}
	publisher := s.NewClient(clientHosts[log.index], client.WithRequestTimeout(requestTimeout))
	defer publisher.Close()
	s.crashNodes(lagging...)
	keys := s.storeKeys(publisher, log)
	victim := drawElement(s.random, holders...)
	// After a checkpoint, the keys are only in the store. Further records would add them to an index.
	s.Isolate(victim)
	time.Sleep(idleCheckpointTime)
	s.crashNodes(victim)
	s.Network.Heal()
	defer s.startNode(victim)
	files := slices.DeleteFunc(listSegmentFiles(victim.Disk), func(file storeFile) bool { return file.log != ids.LogID(description.Id) })
	if len(keys) == 0 || len(files) == 0 {
		return
	}
	// A checkpoint has a copy of the last block.
	intact, path := keys[len(keys)-1], files[len(files)-1].path
	fileOffset := measureFile(victim, path) - vfs.BlockBytes - 1 - s.random.Int64N(2*vfs.BlockBytes)
	if fileOffset < 0 {
		return
	}
	s.damagedNode, s.hasDamagedDisk = victim, true
	s.logEvent("damages a recent record", "node", victim.Name, "path", path, "file_offset", fileOffset)
	require.NoError(s.t, victim.Disk.FlipBit(path, fileOffset))
	// The WAL of the victim keeps the bytes of a deleted replica, so only its segments count.
	lacksRecord := func(node *virtual.Node) bool {
		value := intact.batch.Records[0].Value
		path, _ := node.FindStoredValue(value)
		return path == "" && (node == victim || !isInAnyFile(node, value))
	}
	isIntact := !lacksRecord(victim)
	s.startNode(victim)
	for _, node := range lagging {
		s.startNode(node)
		s.setDiskSpeed(node, disk.Speed{SyncLatency: drawDuration(s.random, 0, 200*time.Millisecond), BytesPerSecond: 1 << 20})
	}
	for deadline := time.Now().Add(8 * time.Second); isIntact && time.Now().Before(deadline); {
		time.Sleep(2 * copyCheckInterval)
		copies := slices.DeleteFunc(slices.Clone(s.Nodes), lacksRecord)
		if !s.isUploaded(ids.LogID(description.Id), intact.offset) {
			require.GreaterOrEqual(s.t, len(copies), len(holders), "H3: offset=%d is only on %v", intact.offset, virtual.ListNames(copies...))
		}
	}
}

func isInAnyFile(node *virtual.Node, value []byte) bool {
	return slices.ContainsFunc(node.Disk.ListFiles(virtual.DataDirectory), func(path string) bool {
		content, _ := vfs.ReadFile(node.Disk.Files(), path) // An unreadable file is no copy.
		return bytes.Contains(content, value)
	})
}
