package wal

import (
	"encoding/binary"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/ids"
)

// A frame's identity says what each of its records promised, so that recovery knows what an unreadable one cost.
//
//	identity: count:u32, checksum:u32 of each record, summary of each record
//	summary:  kind:u8 sizeBytes:varint, then
//	          for a copied record: nothing
//	          for a value:         key and value, each with a varint length
//	          otherwise:           log node generation term indexOrVote, all varints
const (
	// kindCopy replaces the kind of a copied record. Its original outlives the frame, so its loss costs nothing.
	kindCopy recordKind = 0

	identityCountBytes = 4
	// maxSummaryBytes bounds a record's part of the identity, without the key and data of a value.
	maxSummaryBytes = 4 + 1 + 3*binary.MaxVarintLen32 + 3*binary.MaxVarintLen64
)

// recordSummary is one record's part of an identity.
type recordSummary struct {
	// record is complete for a value and a deletion. A hard state lacks Commit, and the others lack their data.
	record
	checksum, sizeBytes uint32
	// last identifies the record's last entry. For a checkpoint or a snapshot it has only Index.
	last VoteFloor
}

// computeMaxSummaryBytes bounds the record's part of the identity.
func (r *record) computeMaxSummaryBytes() int64 {
	if r.kind.isValue() {
		return int64(maxSummaryBytes + len(r.key) + len(r.data))
	}
	return maxSummaryBytes
}

// encodeIdentity returns the identity of batches in buffer, with zeros for the checksums; see setRecordChecksum.
// It is empty if there are no records.
func encodeIdentity(buffer []byte, batches []*Batch) []byte {
	recordCount := 0
	for _, batch := range batches {
		recordCount += len(batch.records)
	}
	if recordCount == 0 {
		return buffer[:0]
	}
	buffer = littleEndian.AppendUint32(buffer[:0], uint32(recordCount))
	buffer = append(buffer, make([]byte, 4*recordCount)...)
	for _, batch := range batches {
		for i := range batch.records {
			buffer = batch.records[i].appendSummary(buffer)
		}
	}
	return buffer
}

// setRecordChecksum copies the checksum of an encoded record to the identity. Without it, recovery could take the
// remains of an earlier torn frame at the same address for the records of this one.
func setRecordChecksum(identity []byte, recordIndex int, encoded []byte) {
	copy(identity[identityCountBytes+4*recordIndex:], encoded[:4])
}

func (r *record) appendSummary(buffer []byte) []byte {
	kindOffset := len(buffer)
	buffer = binary.AppendUvarint(append(buffer, byte(r.kind)), uint64(r.computeSize()))
	var term uint64
	indexOrVote := r.index
	switch {
	case r.source != nil:
		buffer[kindOffset] = byte(kindCopy)
		return buffer
	case r.kind.isValue():
		return protowire.AppendBytes(protowire.AppendString(buffer, r.key), r.data)
	case r.kind == kindHardState:
		term = r.hardState.Term
		indexOrVote = uint64(r.hardState.Vote)
	}
	if len(r.entries) > 0 {
		last := identifyLastEntry(r.entries)
		term = last.Term
		indexOrVote = last.Index
	}
	buffer = binary.AppendUvarint(buffer, uint64(r.log))
	buffer = binary.AppendUvarint(buffer, uint64(r.replica.Node()))
	buffer = binary.AppendUvarint(buffer, uint64(r.replica.Generation()))
	buffer = binary.AppendUvarint(buffer, term)
	return binary.AppendUvarint(buffer, indexOrVote)
}

// identityReader consumes data. After an error it returns zero values and isInvalid is true.
type identityReader struct {
	data      []byte
	isInvalid bool
}

func (d *identityReader) readBytes(count uint64) []byte {
	if count > uint64(len(d.data)) {
		d.isInvalid = true
		return nil
	}
	result := d.data[:count:count]
	d.data = d.data[count:]
	return result
}

func (d *identityReader) readVarint() uint64 {
	value, count := binary.Uvarint(d.data)
	if count <= 0 {
		d.isInvalid = true
		return 0
	}
	d.data = d.data[count:]
	return value
}

// decodeIdentity returns summaries that alias identity, or false if it is malformed.
func decodeIdentity(identity []byte) ([]recordSummary, bool) {
	if len(identity) < identityCountBytes {
		return nil, len(identity) == 0
	}
	reader := identityReader{data: identity[identityCountBytes:]}
	checksums := reader.readBytes(4 * uint64(littleEndian.Uint32(identity)))
	summaries := make([]recordSummary, len(checksums)/4)
	for i := range summaries {
		summaries[i] = reader.readSummary()
		summaries[i].checksum = littleEndian.Uint32(checksums[4*i:])
	}
	return summaries, !reader.isInvalid && len(reader.data) == 0
}

func (d *identityReader) readSummary() (s recordSummary) {
	kind := d.readBytes(1)
	if kind == nil {
		return s
	}
	s.kind = recordKind(kind[0])
	s.sizeBytes = uint32(d.readVarint())
	if s.kind == kindCopy {
		return s
	}
	if s.kind.isValue() {
		s.key = string(d.readBytes(d.readVarint()))
		s.data = d.readBytes(d.readVarint())
		return s
	}
	s.log = ids.LogID(d.readVarint())
	node := ids.NodeID(d.readVarint())
	s.replica = ids.NewReplicaID(node, uint32(d.readVarint()))
	term := d.readVarint()
	indexOrVote := d.readVarint()
	if s.kind == kindHardState {
		s.hardState = raft.HardState{Term: term, Vote: ids.ReplicaID(indexOrVote)}
	} else {
		s.last = VoteFloor{Term: term, Index: indexOrVote}
	}
	return s
}
