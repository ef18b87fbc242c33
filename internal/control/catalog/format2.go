package catalog

import (
	"slices"
	"time"

	catalogv1 "github.com/saltmarsh/weir/api/weir/catalog/v1"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
)

// The body of format 2 is a message of catalog.proto. A new field needs a line there and in both conversions here.

func (d *Delta) toMessage() *catalogv1.Delta {
	message := &catalogv1.Delta{
		Nonce:          d.Nonce,
		ClusterVersion: uint32(d.ClusterVersion),
		PutNodes:       convertAll(d.PutNodes, Node.toMessage),
		DeleteNodes:    convertIntegers[uint32](d.DeleteNodes),
		PutLogs:        convertAll(d.PutLogs, Log.toMessage),
		DeleteLogs:     convertIntegers[uint64](d.DeleteLogs),
		EndOffsets:     d.EndOffsets,
		PutTokens:      convertAll(d.PutTokens, Token.toMessage),
		DeleteTokens:   d.DeleteTokens,
		PutTombstones:  convertAll(d.PutTombstones, Tombstone.toMessage),
		ObjectStore:    d.ObjectStore,
		MinFirstOffset: d.MinFirstOffset,
	}
	if d.CatalogRecovery != nil {
		message.CatalogRecovery = d.CatalogRecovery.toMessage()
	}
	return message
}

func parseDelta(message *catalogv1.Delta) *Delta {
	delta := &Delta{
		Nonce:          message.Nonce,
		ClusterVersion: ids.ClusterVersion(message.ClusterVersion),
		PutNodes:       convertAll(message.PutNodes, parseNode),
		DeleteNodes:    convertIntegers[ids.NodeID](message.DeleteNodes),
		PutLogs:        convertAll(message.PutLogs, parseLog),
		DeleteLogs:     convertIntegers[ids.LogID](message.DeleteLogs),
		EndOffsets:     message.EndOffsets,
		PutTokens:      convertAll(message.PutTokens, parseToken),
		DeleteTokens:   message.DeleteTokens,
		PutTombstones:  convertAll(message.PutTombstones, parseTombstone),
		ObjectStore:    message.ObjectStore,
		MinFirstOffset: message.MinFirstOffset,
	}
	if message.CatalogRecovery != nil {
		delta.CatalogRecovery = new(parseRecovery(message.CatalogRecovery))
	}
	return delta
}

// toMessage omits the logs; see appendLogs.
func (s *State) toMessage() *catalogv1.State {
	return &catalogv1.State{
		ClusterId:      s.ClusterID,
		Version:        s.Version,
		ClusterVersion: uint32(s.ClusterVersion()),
		NextNodeId:     uint32(s.NextNodeID),
		NextLogId:      uint64(s.NextLogID),
		Nodes:          convertAll(s.Nodes(), (*Node).toMessage),
		Tokens:         convertAll(s.Tokens(), (*Token).toMessage),
		Tombstones:     convertAll(s.tombstones, Tombstone.toMessage),
		RevokedTokens:  s.revokedTokens,
		UsedOffsets:    s.usedOffsets.toMessage(),
		ObjectStore:    s.ObjectStore,
	}
}

// parseState takes a message without logs, which are in logs.
func parseState(message *catalogv1.State, logs logTable) *State {
	state := &State{
		logs:           logs,
		ClusterID:      message.ClusterId,
		Version:        message.Version,
		clusterVersion: ids.ClusterVersion(message.ClusterVersion),
		NextNodeID:     ids.NodeID(message.NextNodeId),
		NextLogID:      ids.LogID(message.NextLogId),
		ObjectStore:    message.ObjectStore,
	}
	state.setContents(&Delta{
		PutNodes:      convertAll(message.Nodes, parseNode),
		PutTokens:     convertAll(message.Tokens, parseToken),
		PutTombstones: convertAll(message.Tombstones, parseTombstone),
		DeleteTokens:  message.RevokedTokens,
	})
	state.usedOffsets = parseUsedOffsets(message.UsedOffsets)
	return state
}

func (n Node) toMessage() *catalogv1.Node {
	return &catalogv1.Node{
		Id:          uint32(n.ID),
		Name:        n.Name,
		Zone:        n.Zone,
		DiskId:      n.DiskID,
		Address:     n.Address,
		PeerAddress: n.PeerAddress,
		HttpAddress: n.HTTPAddress,
		State:       string(n.State),

		MemoryLimitBytes: n.MemoryLimitBytes,
		KafkaAddress:     n.KafkaAddress,
	}
}

func parseNode(message *catalogv1.Node) Node {
	return Node{
		ID:          ids.NodeID(message.Id),
		Name:        message.Name,
		Zone:        message.Zone,
		DiskID:      message.DiskId,
		Address:     message.Address,
		PeerAddress: message.PeerAddress,
		HTTPAddress: message.HttpAddress,
		State:       NodeState(message.State),

		MemoryLimitBytes: message.MemoryLimitBytes,
		KafkaAddress:     message.KafkaAddress,
	}
}

func (l Log) toMessage() *catalogv1.Log {
	message := &catalogv1.Log{}
	l.fillMessage(message)
	return message
}

// fillMessage overwrites message, and reuses its lists of voters.
func (l *Log) fillMessage(message *catalogv1.Log) {
	*message = catalogv1.Log{
		Id:                     uint64(l.ID),
		Name:                   l.Name,
		ReplicaCount:           int64(l.ReplicaCount),
		InitialVoters:          appendReplicaIDs(message.InitialVoters[:0], l.InitialVoters),
		Voters:                 message.Voters[:0],
		Retiring:               convertIntegers[uint64](l.Retiring),
		Moving:                 l.Moving,
		HomeVoters:             convertIntegers[uint64](l.HomeVoters),
		DefersHistory:          l.DefersHistory,
		MinVoterCount:          uint32(l.MinVoterCount),
		NextGeneration:         l.NextGeneration,
		SettingsVersion:        l.SettingsVersion,
		FirstOffset:            l.FirstOffset,
		SettingsHistoryId:      l.SettingsHistoryID,
		InheritedLimits:        uint32(l.InheritedLimits),
		Deleting:               l.Deleting,
		Closing:                l.Closing,
		NeedsReupload:          l.NeedsReupload,
		ShrinkTerm:             l.ShrinkTerm,
		PartitionCount:         int64(l.PartitionCount),
		HistoryShift:           uint32(l.HistoryShift),
		Recoveries:             convertAll(l.Recoveries, Recovery.toMessage),
		RetentionBytes:         l.Settings.RetentionBytes,
		RetentionAgeNanos:      int64(l.Settings.RetentionAge),
		IdempotencyWindowNanos: int64(l.Settings.IdempotencyWindow),
		UsesLogAppendTime:      l.Settings.UsesLogAppendTime,
		IsProtected:            l.Settings.IsProtected,
		LeaderZone:             l.Settings.LeaderZone.String(),
		KafkaConfig:            l.Settings.KafkaConfig.String(),
		IsTrimmed:              l.IsTrimmed,
		Origin:                 l.Origin.toMessage(),
	}
	if !slices.Equal(l.Voters, l.InitialVoters) {
		message.Voters = appendReplicaIDs(message.Voters, l.Voters)
	}
}

func appendReplicaIDs(values []uint64, replicas []ids.ReplicaID) []uint64 {
	for _, replica := range replicas {
		values = append(values, uint64(replica))
	}
	return values
}

func parseLog(message *catalogv1.Log) Log {
	log := Log{
		ID:             ids.LogID(message.Id),
		Name:           message.Name,
		ReplicaCount:   int(message.ReplicaCount),
		InitialVoters:  convertIntegers[ids.ReplicaID](message.InitialVoters),
		Voters:         convertIntegers[ids.ReplicaID](message.Voters),
		Retiring:       convertIntegers[ids.ReplicaID](message.Retiring),
		Moving:         message.Moving,
		HomeVoters:     convertIntegers[ids.ReplicaID](message.HomeVoters),
		DefersHistory:  message.DefersHistory,
		IsTrimmed:      message.IsTrimmed,
		MinVoterCount:  uint8(message.MinVoterCount),
		NextGeneration: message.NextGeneration,
		FirstOffset:    message.FirstOffset,
		Deleting:       message.Deleting,
		Closing:        message.Closing,
		NeedsReupload:  message.NeedsReupload,
		ShrinkTerm:     message.ShrinkTerm,
		PartitionCount: int16(message.PartitionCount),
		HistoryShift:   uint16(message.HistoryShift),
		Recoveries:     convertAll(message.Recoveries, parseRecovery),
		Origin:         parseOrigin(message.Origin),
		Settings: Settings{
			RetentionBytes:    message.RetentionBytes,
			RetentionAge:      time.Duration(message.RetentionAgeNanos),
			IdempotencyWindow: time.Duration(message.IdempotencyWindowNanos),
			UsesLogAppendTime: message.UsesLogAppendTime,
			IsProtected:       message.IsProtected,
			LeaderZone:        InternString(message.LeaderZone),
			KafkaConfig:       KafkaConfig{InternString(message.KafkaConfig)},
		},
	}
	log.SettingsVersion, log.SettingsHistoryID = message.SettingsVersion, message.SettingsHistoryId
	log.InheritedLimits = sequencer.LimitSet(message.InheritedLimits)
	if len(log.Voters) == 0 {
		log.Voters = log.InitialVoters
	}
	return log
}

func (r Recovery) toMessage() *catalogv1.Recovery {
	return &catalogv1.Recovery{
		Offset:   r.Offset,
		Survivor: uint64(r.Survivor),
		Dropped:  convertIntegers[uint64](r.Dropped),
		Term:     r.Term,
		Nonce:    r.Nonce,

		KafkaConsumersStopped: r.KafkaConsumersStopped,
		SettingsChecksum:      r.SettingsChecksum,
		ResumeOffset:          r.ResumeOffset,
		LostPrefixEnd:         r.LostPrefixEnd,
		HistoryShift:          uint32(r.HistoryShift),
	}
}

func parseRecovery(message *catalogv1.Recovery) Recovery {
	return Recovery{
		Offset:   message.Offset,
		Survivor: ids.ReplicaID(message.Survivor),
		Dropped:  convertIntegers[ids.ReplicaID](message.Dropped),
		Term:     message.Term,
		Nonce:    message.Nonce,

		KafkaConsumersStopped: message.KafkaConsumersStopped,
		SettingsChecksum:      message.SettingsChecksum,
		ResumeOffset:          message.ResumeOffset,
		LostPrefixEnd:         message.LostPrefixEnd,
		HistoryShift:          uint16(message.HistoryShift),
	}
}

func (t Tombstone) toMessage() *catalogv1.Tombstone {
	return &catalogv1.Tombstone{Id: uint64(t.ID), Name: t.Name}
}

func parseTombstone(message *catalogv1.Tombstone) Tombstone {
	return Tombstone{ID: ids.LogID(message.Id), Name: message.Name}
}

func (t Token) toMessage() *catalogv1.Token {
	grants := convertAll(t.Grants, func(grant Grant) *catalogv1.Grant {
		return &catalogv1.Grant{Right: string(grant.Right), Prefix: grant.Prefix}
	})
	return &catalogv1.Token{Name: t.Name, Hash: t.Hash, Grants: grants, RateLimit: t.RateLimit, ExpiryUnixMs: t.ExpiryUnixMs}
}

func parseToken(message *catalogv1.Token) Token {
	grants := convertAll(message.Grants, func(grant *catalogv1.Grant) Grant {
		return Grant{Right: Right(grant.Right), Prefix: grant.Prefix}
	})
	return Token{
		Name: message.Name, Hash: message.Hash, Grants: grants, RateLimit: message.RateLimit, ExpiryUnixMs: message.ExpiryUnixMs,
	}
}

// convertAll returns nil if values is empty.
func convertAll[From, To any](values []From, convert func(From) To) []To {
	converted := slices.Grow([]To(nil), len(values))
	for _, value := range values {
		converted = append(converted, convert(value))
	}
	return converted
}

func convertIntegers[To, From ~uint32 | ~uint64](values []From) []To {
	return convertAll(values, func(value From) To { return To(value) })
}
