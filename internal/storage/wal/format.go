package wal

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/zeebo/xxh3"

	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/ids"
)

// The disk format. All integers are little-endian.
//
//	metadata file: magic[8] version:u32 salt:u64 checksum:u64
//	segment file:  frames; see frame.go
//	record:        checksum:u32 sizeBytes:u32 kind:u8 log:u64 replica:u64 index:u64, body
//	entries body:  repeated term:u64 kind:u8 sizeBytes:u32 data
//	value body:    key (index is its length), value
const (
	formatVersion = 2
	metadataMagic = "weir-wal"
	metadataBytes = 28

	recordHeaderBytes = 33
	entryHeaderBytes  = 13
	hardStateBytes    = 24

	// rollbackMarkKey is the value that persists Recovered.IsRollbackPossible.
	rollbackMarkKey = "wal.copied"
)

var littleEndian = binary.LittleEndian

func encodeMetadata(salt uint64) []byte {
	data := littleEndian.AppendUint32([]byte(metadataMagic), formatVersion)
	data = littleEndian.AppendUint64(data, salt)
	return littleEndian.AppendUint64(data, xxh3.Hash(data))
}

// decodeMetadata checks the trailing checksum first, so that a damaged version field counts as corruption.
func decodeMetadata(data []byte) (version uint32, salt uint64, err error) {
	end := len(data) - 8
	if len(data) < metadataBytes || string(data[:8]) != metadataMagic ||
		xxh3.Hash(data[:end]) != littleEndian.Uint64(data[end:]) {
		return 0, 0, fmt.Errorf("%w: invalid metadata file: sizeBytes=%d", ErrCorrupt, len(data))
	}
	version = littleEndian.Uint32(data[8:])
	if version < 1 || version > formatVersion {
		return 0, 0, fmt.Errorf("%w: version=%d supportedVersion=%d", ErrVersion, version, formatVersion)
	}
	return version, littleEndian.Uint64(data[12:]), nil
}

func encodeBool(value bool) byte {
	if value {
		return 1
	}
	return 0
}

type recordKind uint8

const (
	kindEntries recordKind = iota + 1
	// kindCopiedEntries is a copy of live entries. It replaces only those indexes and discards no suffix.
	kindCopiedEntries
	kindHardState
	kindCheckpoint
	kindSnapshotKeepSuffix
	kindSnapshotDiscardSuffix
	kindDeleteLog
	kindSetValue
	kindDeleteValue
	kindVoteFloor
)

func (k recordKind) isValue() bool { return k == kindSetValue || k == kindDeleteValue }

// record is the decoded form of every kind of record.
type record struct {
	kind    recordKind
	log     ids.LogID
	replica ids.ReplicaID
	// index is the first entry's index or the checkpoint's index.
	index     uint64
	entries   []raft.Entry
	hardState raft.HardState
	key       string
	data      []byte

	// location is set when the record is encoded or decoded.
	location location
	// source is set on a record that is being copied forward.
	source *copySource
}

func (r *record) computeSize() int64 {
	sizeBytes := recordHeaderBytes + len(r.key) + len(r.data)
	if r.kind == kindHardState {
		sizeBytes += hardStateBytes
	}
	for i := range r.entries {
		sizeBytes += entryHeaderBytes + len(r.entries[i].Data)
	}
	return int64(sizeBytes)
}

// computeRecordChecksum is seeded with the record's address, so that a stale record fails it.
func computeRecordChecksum(encoded []byte, start address) uint32 {
	return uint32(xxh3.Hash(encoded[4:])) ^ start.sequence*0x9e3779b1 ^ start.offset
}

// appendTo encodes the record, which will be written at start, and sets its location.
func (r *record) appendTo(buffer []byte, start address) []byte {
	begin := len(buffer)
	buffer = littleEndian.AppendUint64(buffer, 0)
	buffer = append(buffer, byte(r.kind))
	buffer = littleEndian.AppendUint64(buffer, uint64(r.log))
	buffer = littleEndian.AppendUint64(buffer, uint64(r.replica))
	if r.kind.isValue() {
		r.index = uint64(len(r.key))
	}
	buffer = littleEndian.AppendUint64(buffer, r.index)
	if r.kind == kindHardState {
		buffer = littleEndian.AppendUint64(buffer, r.hardState.Term)
		buffer = littleEndian.AppendUint64(buffer, uint64(r.hardState.Vote))
		buffer = littleEndian.AppendUint64(buffer, r.hardState.Commit)
	}
	for i := range r.entries {
		entry := &r.entries[i]
		buffer = littleEndian.AppendUint64(buffer, entry.Term)
		buffer = append(buffer, byte(entry.Kind))
		buffer = littleEndian.AppendUint32(buffer, uint32(len(entry.Data)))
		buffer = append(buffer, entry.Data...)
	}
	buffer = append(append(buffer, r.key...), r.data...)
	encoded := buffer[begin:]
	r.location = location{start, uint32(len(encoded))}
	littleEndian.PutUint32(encoded[4:], r.location.sizeBytes)
	littleEndian.PutUint32(encoded, computeRecordChecksum(encoded, start))
	return buffer
}

// decode verifies and decodes the record at the start of data, which was read at start. The payloads alias
// data, and r.entries is reused.
func (r *record) decode(data []byte, start address) error {
	if !r.parse(data, start) {
		return fmt.Errorf("%w: invalid record: sequence=%d offset=%d", ErrCorrupt, start.sequence, start.offset)
	}
	return nil
}

func (r *record) parse(data []byte, start address) bool {
	if len(data) < recordHeaderBytes {
		return false
	}
	sizeBytes := littleEndian.Uint32(data[4:])
	if sizeBytes < recordHeaderBytes || int64(sizeBytes) > int64(len(data)) ||
		littleEndian.Uint32(data) != computeRecordChecksum(data[:sizeBytes], start) {
		return false
	}
	*r = record{
		kind:     recordKind(data[8]),
		log:      ids.LogID(littleEndian.Uint64(data[9:])),
		replica:  ids.ReplicaID(littleEndian.Uint64(data[17:])),
		index:    littleEndian.Uint64(data[25:]),
		entries:  r.entries[:0],
		location: location{start, sizeBytes},
	}
	body := data[recordHeaderBytes:sizeBytes:sizeBytes]
	if r.index > math.MaxInt64 {
		return false
	}
	switch r.kind {
	case kindEntries, kindCopiedEntries:
		return r.index > 0 && r.parseEntries(body)
	case kindHardState:
		if len(body) != hardStateBytes {
			return false
		}
		r.hardState = raft.HardState{
			Term:   littleEndian.Uint64(body),
			Vote:   ids.ReplicaID(littleEndian.Uint64(body[8:])),
			Commit: littleEndian.Uint64(body[16:]),
		}
	case kindCheckpoint, kindSnapshotKeepSuffix, kindSnapshotDiscardSuffix, kindDeleteLog:
		r.data = body
	case kindVoteFloor:
		r.data = body
		return len(body) == voteFloorBodyBytes
	case kindSetValue, kindDeleteValue:
		if r.index > uint64(len(body)) {
			return false
		}
		r.key = string(body[:r.index])
		r.data = body[r.index:]
	default:
		return false
	}
	return true
}

func (r *record) parseEntries(body []byte) bool {
	for len(body) >= entryHeaderBytes {
		entry := raft.Entry{
			Index: r.index + uint64(len(r.entries)),
			Term:  littleEndian.Uint64(body),
			Kind:  raft.EntryKind(body[8]),
			Size:  littleEndian.Uint32(body[9:]),
		}
		body = body[entryHeaderBytes:]
		if int64(entry.Size) > int64(len(body)) {
			return false
		}
		if entry.Size > 0 {
			entry.Data = body[:entry.Size:entry.Size]
		}
		r.entries = append(r.entries, entry)
		body = body[entry.Size:]
	}
	return len(body) == 0 && len(r.entries) > 0
}
