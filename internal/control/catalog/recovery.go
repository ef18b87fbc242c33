package catalog

import (
	"encoding/binary"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/saltmarsh/weir/internal/ids"
)

// A former majority of the catalog may still assign IDs, so a recovery skips a multiple of these counts.
const (
	skippedLogIDs      = 1 << 22
	skippedNodeIDs     = 1 << 12
	skippedGenerations = 1 << 12
	// skippedGenerationsWithNonce replaces skippedGenerations from cluster version 3 on.
	skippedGenerationsWithNonce = 1 << 18
)

// Recovery records one forced recovery of a log.
type Recovery struct {
	// Offset is the first offset at which the log may differ from its history before the recovery.
	Offset uint64
	// ResumeOffset is that of the first record that is appended after the recovery. It is above every offset that a
	// lost record can have had. It is 0 for the catalog, and below cluster version 4.
	ResumeOffset uint64
	// LostPrefixEnd is the first offset of a Survivor that lacked the records from Offset up to it. It is 0 for any other
	// Survivor, and below cluster version 4.
	LostPrefixEnd uint64
	Survivor      ids.ReplicaID
	// Dropped lists the log's other replicas. They may have acknowledged records that Survivor lacks.
	Dropped []ids.ReplicaID
	// Term is the Raft term in which Survivor recorded a recovery of the catalog. It is 0 for a user log.
	Term uint64
	// KafkaConsumersStopped is the operator's statement that no Kafka consumer without leader epochs still holds an
	// offset from before the recovery.
	KafkaConsumersStopped bool
	// Nonce tells apart recoveries of the same copy, and orders them by time. It is 0 if cluster version 2 recorded it.
	Nonce uint64
	// SettingsChecksum is computeSettingsChecksum for the version Offset. It is 0 for a user log, and without a Nonce.
	SettingsChecksum uint32
	// HistoryShift, if it is higher, replaces Log.HistoryShift from this history on.
	HistoryShift uint16
}

// nonceRandomBits is the number of random bits of a Nonce, below its time in Unix milliseconds.
const nonceRandomBits = 20

// Time returns when the recovery was recorded, or the Unix epoch if it has no Nonce.
func (r Recovery) Time() time.Time { return time.UnixMilli(int64(r.Nonce >> nonceRandomBits)) }

// GenerateRecoveryNonce returns the Nonce of a recovery that is recorded on s. It is above s.HistoryID, even if the
// clock is behind.
func (s *State) GenerateRecoveryNonce() uint64 {
	milliseconds := max(uint64(max(time.Now().UnixMilli(), 0)), s.HistoryID()>>nonceRandomBits+1)
	return milliseconds<<nonceRandomBits | rand.Uint64N(1<<nonceRandomBits)
}

// RequiresLeaderEpoch reports whether a Kafka client's offset without a leader epoch may be from another history.
func (l *Log) RequiresLeaderEpoch() bool {
	return len(l.Recoveries) > 0 && !l.Recoveries[len(l.Recoveries)-1].KafkaConsumersStopped
}

// MarkKafkaConsumersStopped makes RequiresLeaderEpoch false until the next recovery.
func (l *Log) MarkKafkaConsumersStopped() {
	if l.RequiresLeaderEpoch() {
		l.Recoveries = slices.Clone(l.Recoveries)
		l.Recoveries[len(l.Recoveries)-1].KafkaConsumersStopped = true
	}
}

// RecordRecovery returns KeepOnly(recovery.Survivor) with recovery, whose Dropped it fills in, as the last recovery.
func (l Log) RecordRecovery(recovery Recovery) Log {
	recovery.Dropped = slices.DeleteFunc(slices.Collect(l.Replicas()), func(replica ids.ReplicaID) bool {
		return replica == recovery.Survivor
	})
	l.Recoveries = append(slices.Clip(l.Recoveries), recovery)
	return l.KeepOnly(recovery.Survivor)
}

// CountRecoveries returns the number of forced recoveries of log id, or 0 if s lacks that log.
func (s *State) CountRecoveries(id ids.LogID) int {
	if log := s.Log(id); log != nil {
		return len(log.Recoveries)
	}
	return 0
}

// HasForcedOperationSince reports whether s has a forced deletion or recovery that former lacks.
func (s *State) HasForcedOperationSince(former *State) bool {
	if len(s.tombstones) != len(former.tombstones) || s.HistoryID() != former.HistoryID() {
		return true
	}
	for id := range s.ListChangedLogs(former) {
		if s.CountRecoveries(id) > former.CountRecoveries(id) {
			return true
		}
	}
	return false
}

// ListRecoveryOffsets returns the Offset of each recovery, oldest first.
func (l *Log) ListRecoveryOffsets() []uint64 {
	return convertAll(l.Recoveries, func(recovery Recovery) uint64 { return recovery.Offset })
}

// ListRecoveryPoints returns the start of each history after the original one, oldest first.
func (l *Log) ListRecoveryPoints() (points []ids.RecoveryPoint) {
	var checksum uint32
	for i, recovery := range l.Recoveries {
		checksum = recovery.updateChecksum(checksum)
		generation := ids.NewRecoveryGeneration(i+1, checksum)
		points = append(points, ids.RecoveryPoint{
			Generation: generation, Offset: recovery.Offset, ResumeOffset: recovery.ResumeOffset, LostPrefixEnd: recovery.LostPrefixEnd,
		})
	}
	return points
}

// ComputeRecoveryGeneration returns the generation of the log's current history.
func (l *Log) ComputeRecoveryGeneration() uint32 {
	points := l.ListRecoveryPoints()
	if len(points) == 0 {
		return 0
	}
	return points[len(points)-1].Generation
}

// updateChecksum adds the fields that tell apart the recoveries on two sides of a partition, or of one copy.
func (r Recovery) updateChecksum(checksum uint32) uint32 {
	fields := binary.AppendUvarint(binary.AppendUvarint(nil, uint64(r.Survivor)), r.Offset)
	if r.Nonce != 0 {
		fields = binary.AppendUvarint(fields, r.Nonce)
	}
	return crc32.Update(checksum, crc32.IEEETable, fields)
}

// FindDropped returns the last dropped replica that satisfies matches, or 0. The log still has that replica's records
// below sharedOffset.
func (l *Log) FindDropped(matches func(ids.ReplicaID) bool) (replica ids.ReplicaID, sharedOffset uint64) {
	for generation, recovery := range slices.Backward(l.Recoveries) {
		if index := slices.IndexFunc(recovery.Dropped, matches); index >= 0 {
			return recovery.Dropped[index], slices.Min(l.ListRecoveryOffsets()[generation:])
		}
	}
	return 0, 0
}

// SplitRecoveries returns the recoveries that follow the common ones in l and in other, which is the same log in
// another history of the catalog.
func (l *Log) SplitRecoveries(other *Log) (own, others []Recovery) {
	own, others = l.Recoveries, other.Recoveries
	for len(own) > 0 && len(others) > 0 && own[0].updateChecksum(0) == others[0].updateChecksum(0) {
		own = own[1:]
		others = others[1:]
	}
	return own, others
}

// LimitSharedOffset lowers offset to that of each recovery that only one of l and other has.
func (l *Log) LimitSharedOffset(other *Log, offset uint64) uint64 {
	for _, recovery := range slices.Concat(l.SplitRecoveries(other)) {
		offset = min(offset, recovery.Offset)
	}
	return offset
}

// HistoryID identifies the sequence of deltas that Version counts. It is 0 until the first forced recovery of the
// catalog, and rises with each. Of two histories, the one with the higher ID replaces the other.
func (s *State) HistoryID() uint64 {
	log := s.Log(ids.CatalogLog)
	if log == nil || len(log.Recoveries) == 0 {
		return 0
	}
	last := log.Recoveries[len(log.Recoveries)-1]
	// A restored copy may lack recoveries, so their count does not show which history the operator has chosen last.
	if last.Nonce != 0 {
		return last.Nonce
	}
	return uint64(len(log.Recoveries))<<32 | uint64(last.updateChecksum(0))
}

// Position identifies one state of a cluster's catalog.
type Position struct {
	HistoryID, Version uint64
}

// Position returns the state's position.
func (s *State) Position() Position { return Position{HistoryID: s.HistoryID(), Version: s.Version} }

// IsAfter reports whether a node at other must adopt the state at p.
func (p Position) IsAfter(other Position) bool {
	return p.HistoryID > other.HistoryID || (p.HistoryID == other.HistoryID && p.Version > other.Version)
}

// countSkippedNodeIDs returns rangeCount ranges of node IDs, and a random part of the next.
func (r Recovery) countSkippedNodeIDs(rangeCount int) ids.NodeID {
	return ids.NodeID(rangeCount)*skippedNodeIDs + ids.NodeID(r.Nonce%(skippedNodeIDs/2))
}

// countSkippedGenerations is countSkippedNodeIDs for the generations of replicas.
func (r Recovery) countSkippedGenerations(rangeCount int) uint32 {
	if r.Nonce == 0 {
		return uint32(rangeCount) * skippedGenerations
	}
	return uint32(rangeCount)*skippedGenerationsWithNonce + uint32(r.Nonce%(skippedGenerationsWithNonce/2))
}

func (s *State) applyCatalogRecovery(recovery Recovery, logs *logTableEditor) {
	// Each possible survivor skips to another range, in case both sides of a partition are recovered.
	rangeCount := 2 + slices.Index(slices.Collect(s.Log(ids.CatalogLog).Replicas()), recovery.Survivor)
	// A random start within the range separates repeated recoveries of one copy.
	s.NextLogID += ids.LogID(rangeCount)*skippedLogIDs + ids.LogID(recovery.Nonce%(skippedLogIDs/2))
	s.NextNodeID += recovery.countSkippedNodeIDs(rangeCount)
	if recovery.Nonce != 0 {
		recovery.SettingsChecksum = computeSettingsChecksum(logs.listLogs(), recovery.Offset)
	}
	s.skipLostOffsets(recovery, logs.listLogs())
	for _, log := range logs.listLogs() {
		changed := *log
		if log.ID == ids.CatalogLog {
			changed = log.RecordRecovery(recovery)
		}
		changed.NextGeneration += recovery.countSkippedGenerations(rangeCount)
		logs.setLog(log.ID, &changed)
	}
}

// RecoverFromCopy returns the first state of a new history, in which a new replica on host is the catalog's only voter.
// A host whose disk s lacks gets a new node ID, and replaces the node with its name.
func (s *State) RecoverFromCopy(host Node) *State {
	recovery := Recovery{Offset: s.Version, Nonce: s.GenerateRecoveryNonce()}
	delta := Delta{ClusterVersion: s.GetMigratedVersion(), CatalogRecovery: &recovery}
	// The lost voters may have assigned the node IDs and generations that follow those of s.
	host.ID = s.NextNodeID + recovery.countSkippedNodeIDs(1)
	host.State = NodeActive
	if recorded := s.NodeByDisk(host.DiskID); recorded != nil {
		host.ID = recorded.ID
	}
	if predecessor := s.NodeByName(host.Name); predecessor != nil && predecessor.ID != host.ID {
		replaced := *predecessor
		replaced.State = NodeReplaced
		delta.PutNodes = []Node{replaced}
	}
	delta.PutNodes = append(delta.PutNodes, host)
	log := *s.Log(ids.CatalogLog)
	recovery.Survivor = ids.NewReplicaID(host.ID, log.NextGeneration+recovery.countSkippedGenerations(1))
	log.InitialVoters = []ids.ReplicaID{recovery.Survivor}
	delta.PutLogs = []Log{log}
	return s.Apply(&delta)
}
