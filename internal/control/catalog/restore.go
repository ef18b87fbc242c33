package catalog

// This file turns the entry of a log in a backup into that of a new log. See journal/backup.md.

import (
	"fmt"
	"slices"
	"strings"

	catalogv1 "github.com/saltmarsh/weir/api/weir/catalog/v1"
	"github.com/saltmarsh/weir/internal/ids"
)

// Origin names the state from which a restored log starts. Each of Voters builds that state from the objects by itself.
type Origin struct {
	StoreURL string
	// IsInOtherStore means that StoreURL was not the store of the restoring cluster, whose URL may change. It is false below cluster version 5.
	IsInOtherStore bool
	// ClusterID, LogID, Generation and HistoryNonce name the stream in the backup.
	ClusterID    string
	LogID        ids.LogID
	Generation   uint32
	HistoryNonce uint64
	// CheckpointIndex is that of an uploaded checkpoint, or 0. The frames after it, up to EndByte, are added to its state.
	// Without a checkpoint they are added to the state of Parent, which needs cluster version 5, or else to an empty one.
	CheckpointIndex, EndByte, EndOffset uint64
	// FirstOffset, unless it is 0, replaces that of the checkpoint, because the backup lacks earlier records. It needs cluster version 5.
	FirstOffset uint64
	// HasToTime means that the restore was to a requested time. It is false below cluster version 5.
	HasToTime bool
	// IsInPlace means that the replicas begin at EndByte, and read the earlier records from the backup until the log has its own copy.
	// NeedsTails means that the segment objects of the stream may end before that state.
	IsInPlace, NeedsTails bool
	// Parent, unless it is nil, has the stream before its own EndByte: the origin of LogID, or an earlier part of that log. It has no Voters.
	Parent *Origin
	// StateHash is that of the result, so that no two replicas start differently.
	StateHash uint64
	// Voters is the Raft configuration of that state.
	Voters []ids.ReplicaID
}

// Ancestors yields o, unless it is nil, and then its parents.
func (o *Origin) Ancestors(yield func(*Origin) bool) {
	for o != nil && yield(o) {
		o = o.Parent
	}
}

// RestoreSource is what a backup has of one log.
type RestoreSource struct {
	// Log is the entry in the catalog of the backup.
	Log *Log
	// Origin lacks Voters. It is nil if the backup has no state of the log.
	Origin *Origin
	// NextOffset is the end of the restored records. MaxOffset is the highest offset that the source is known to have used
	// or reserved, also after the restored time.
	NextOffset, MaxOffset uint64
	// IsDeleted means that the restoring catalog has itself deleted Log, and so knows the offsets that it has used. IsWhole means
	// that Origin has every acknowledged record of it.
	IsDeleted, IsWhole bool
}

// RestoreLog returns placed, a new log that is to be committed on s, as the restored copy of source. The restore counts as a
// forced recovery: the log continues above all offsets that its source can have used, and tells the consumers that hold one.
func (s *State) RestoreLog(placed Log, source RestoreSource) Log {
	log := placed
	log.Settings = source.Log.Settings
	// A partition stays one under the same index of any topic.
	if _, index := source.Log.Partition(); strings.HasSuffix(log.Name, FormatPartitionName("", index)) {
		log.PartitionCount = source.Log.PartitionCount
	}
	s.InheritProtection(&log)
	s.inheritRetention(&log)
	nonce := s.GenerateRecoveryNonce()
	// The source may have skipped offsets after its last upload.
	resumeOffset := skipOffsets(max(source.MaxOffset, source.Log.MinOffset())+2*skippedOffsets, nonce)
	if source.IsDeleted {
		resumeOffset = s.findUnusedOffset(source.Log)
		if source.IsWhole && resumeOffset == source.NextOffset+1 && !s.hasDeletedSuccessor(source.Log, resumeOffset) {
			resumeOffset = source.NextOffset
		}
	}
	if !source.IsDeleted || log.Name != source.Log.Name {
		resumeOffset = max(resumeOffset, s.findUnusedOffset(&log))
	}
	if source.Origin == nil {
		log.FirstOffset = resumeOffset
		return log
	}
	// The recoveries of the source name its replicas, so the new ones get later generations.
	log.InitialVoters, log.Voters, log.NextGeneration = nil, nil, source.Log.NextGeneration
	log = log.StartMove(placed.VoterNodes())
	log = log.FinishMove()
	log.FirstOffset = source.Log.FirstOffset
	log.Origin = new(*source.Origin)
	log.Origin.Voters = log.Voters
	log.Recoveries = append(slices.Clone(source.Log.Recoveries), Recovery{
		Offset: source.NextOffset, ResumeOffset: max(resumeOffset, source.NextOffset), Nonce: nonce,
		KafkaConsumersStopped: source.IsWhole && !source.Log.RequiresLeaderEpoch(),
	})
	for index := range log.Recoveries {
		log.Recoveries[index].Dropped = nil
		if s.ClusterVersion() < ids.ClusterVersion5 {
			log.Recoveries[index].HistoryShift = 0
		}
	}
	if s.ClusterVersion() >= ids.ClusterVersion5 {
		log.HistoryShift = source.Log.HistoryShift
		log.Recoveries[len(log.Recoveries)-1].HistoryShift = s.chooseHistoryShift(&log)
	}
	return log
}

// CheckRestoredPartition refuses a result of RestoreLog that would hide a topic, be hidden by one, or share one with the logs of another
// topic than that of source. The consumers of that topic would get the restored records, and its keys would move. isPlanned reports
// the names that the same restore takes.
func (s *State) CheckRestoredPartition(log, source *Log, isPlanned func(name string) bool) error {
	const remedy = "delete that topic, or give the partitions another name with --as"
	topic, index := log.Partition()
	if existing := s.FindPartition(topic, index); existing != nil && !isPlanned(existing.Name) {
		return fmt.Errorf("topic %q %w, with log %q in place of %q; %s", topic, ErrAlreadyExists, existing.Name, log.Name, remedy)
	}
	isForeign := func(other *Log) bool { return other != nil && other.Origin == nil && !isPlanned(other.Name) }
	// The logs of an addition are younger than those before them.
	next := s.FindPartition(topic, max(int(log.PartitionCount), 1))
	if isForeign(next) || (next != nil && !isPlanned(next.Name) && next.Origin.LogID < source.ID) {
		return fmt.Errorf("%w: topic %q would adopt the existing log %q; delete that log first", ErrPrecondition, topic, next.Name)
	}
	first := s.FindPartition(topic, 0)
	if !isForeign(first) || index < s.CountPartitions(topic) {
		return nil
	}
	if log.Name == source.Name && first.ID < source.ID && s.IsLogDeleted(source.ID) {
		return nil // source was added to this topic.
	}
	return fmt.Errorf("%w: log %q would add a partition to another topic %q; %s", ErrPrecondition, log.Name, topic, remedy)
}

// FindRestoredOffset returns the end of the records with which the log was last restored, or 0.
func (l *Log) FindRestoredOffset() uint64 { return l.findRestore().Offset }

// findRestore returns the recovery that records the log's last restore, or the zero value.
func (l *Log) findRestore() Recovery {
	for _, recovery := range slices.Backward(l.Recoveries) {
		if recovery.Survivor == 0 {
			return recovery
		}
	}
	return Recovery{}
}

// ComputeUnusedOffset returns a Delta.MinFirstOffset for a cluster that succeeds that of s, which may have created logs of
// any name after s.
func (s *State) ComputeUnusedOffset() uint64 {
	successor := &State{clusterVersion: ids.ClusterVersion4, usedOffsets: s.usedOffsets}
	successor.skipLostOffsets(Recovery{Nonce: s.GenerateRecoveryNonce()}, s.Logs())
	return successor.usedOffsets.commonOffset
}

// IsTokenKnown reports whether s has a token with the name or the secret of token, or has revoked that secret.
func (s *State) IsTokenKnown(token *Token) bool {
	return s.TokenByName(token.Name) != nil || s.tokensByHash[token.Hash] != nil || slices.Contains(s.revokedTokens, token.Hash)
}

func (o *Origin) toMessage() *catalogv1.Origin {
	if o == nil {
		return nil
	}
	return &catalogv1.Origin{
		StoreUrl: o.StoreURL, ClusterId: o.ClusterID, LogId: uint64(o.LogID), HistoryNonce: o.HistoryNonce,
		CheckpointIndex: o.CheckpointIndex, EndByte: o.EndByte, StateHash: o.StateHash, Voters: convertIntegers[uint64](o.Voters),
		Generation: o.Generation, EndOffset: o.EndOffset, InPlace: o.IsInPlace, NeedsTails: o.NeedsTails, Parent: o.Parent.toMessage(),
		FirstOffset: o.FirstOffset, HasToTime: o.HasToTime, InOtherStore: o.IsInOtherStore,
	}
}

func parseOrigin(message *catalogv1.Origin) *Origin {
	if message == nil {
		return nil
	}
	return &Origin{
		StoreURL: message.StoreUrl, ClusterID: message.ClusterId, LogID: ids.LogID(message.LogId),
		HistoryNonce: message.HistoryNonce, CheckpointIndex: message.CheckpointIndex, EndByte: message.EndByte,
		StateHash: message.StateHash, Voters: convertIntegers[ids.ReplicaID](message.Voters),
		Generation: message.Generation, EndOffset: message.EndOffset, IsInPlace: message.InPlace, NeedsTails: message.NeedsTails,
		Parent: parseOrigin(message.Parent), FirstOffset: message.FirstOffset, HasToTime: message.HasToTime, IsInOtherStore: message.InOtherStore,
	}
}
