package sequencer

// This file records how far the object store has a log, so that a new leader continues the backup without a gap, and
// retention waits for it. See journal/backup.md.

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/zeebo/xxh3"
)

// UploadMark is the end of what one kind of object has of a log. The zero value means nothing.
type UploadMark struct {
	// Byte, Offset, Timestamp and Hash are a position of the log's stream.
	Byte, Offset uint64
	Timestamp    int64
	Hash         uint64
	// Index is that of the checkpoint that was uploaded with this position, and StateHash its ComputeUploadHash. Both are
	// 0 without one.
	Index, StateHash uint64
}

// IsAfter reports whether m is a later state of the log than other.
func (m UploadMark) IsAfter(other UploadMark) bool {
	return cmp.Or(cmp.Compare(m.Byte, other.Byte), cmp.Compare(m.Index, other.Index)) > 0
}

// Uploads describes the objects of the log's present history.
type Uploads struct {
	// Segment objects reach Segment without a gap, and tail objects continue from there to Tail. While the log copies
	// a former history, that has the records in between.
	Tail, Segment UploadMark
	// TailStartTime is the leader's wall clock, in Unix nanoseconds, since which HasUncoveredTail holds for this Segment.
	TailStartTime int64
	// KeyOffset is how far key objects reach from KeyFloor without a gap.
	KeyOffset uint64
}

// HasUncoveredTail reports whether some state of the log is only in tail objects.
func (u Uploads) HasUncoveredTail() bool { return u.Tail.IsAfter(u.Segment) }

// GetEnd returns the later of the two marks.
func (u Uploads) GetEnd() UploadMark {
	if u.HasUncoveredTail() {
		return u.Tail
	}
	return u.Segment
}

// GetRestorableEnd returns the last state that a restore would return. Segment objects beyond it lack a checkpoint.
func (u Uploads) GetRestorableEnd() UploadMark {
	if u.Segment.Index == 0 {
		return u.Tail
	}
	return u.GetEnd()
}

// Merge returns u with each mark of other that is later, as of the wall clock now. No mark ever moves back.
func (u Uploads) Merge(other Uploads, now int64) Uploads {
	if !u.HasUncoveredTail() || other.Segment.IsAfter(u.Segment) {
		u.TailStartTime = now
	}
	if other.Tail.IsAfter(u.Tail) {
		u.Tail = other.Tail
	}
	if other.Segment.IsAfter(u.Segment) {
		u.Segment = other.Segment
	}
	u.KeyOffset = max(u.KeyOffset, other.KeyOffset)
	return u
}

// Uploads returns what the committed entries say about the object store.
func (s *logState) Uploads() Uploads { return s.uploads }

// ComputeUploadHash hashes the state that a backup needs and that can change without a frame. With the revisions, a cursor that returns
// to an uploaded value changes the hash, because an upload without an answer may have stored the value in between. The
// count of deletions does the same for a cursor that is absent again.
func (s *logState) ComputeUploadHash() uint64 {
	data := appendVarints(nil, s.firstOffset, s.history.minOffset)
	for _, name := range slices.Sorted(maps.Keys(s.cursors)) {
		cursor := s.cursors[name]
		data = appendVarints(data, cursor.offset, cursor.revision, uint64(len(name)), uint64(len(cursor.metadata)))
		data = append(append(data, name...), cursor.metadata...)
	}
	if s.cursorDeletionCount > 0 {
		data = appendVarints(data, s.cursorDeletionCount)
	}
	return xxh3.Hash(data)
}

// A backup has the producers that a log has used within backupProducerAge, and at least its minBackupProducers last ones of each kind.
const (
	backupProducerAge  = 30 * time.Second
	minBackupProducers = 256
)

// ForgetIdleProducers evicts from a copy of the state the producers that a backup omits, as a quota would. It reports whether there
// were any. Thousands of them would outweigh the records in each tail object.
func (s *AppliedState) ForgetIdleProducers() (isChanged bool) {
	t := &s.producers
	for t.count > minBackupProducers && t.getLongestIdleTime(s.logTime) >= backupProducerAge {
		t.evictOldest()
		isChanged = true
	}
	for t.recordProducers.count > minBackupProducers && t.recordProducers.getLongestIdleTime(s.logTime) >= backupProducerAge {
		t.recordProducers.evictOldest()
		isChanged = true
	}
	return isChanged
}

// EndHistory prepares a restored state for another cluster, whose first entry then begins a history and sets all settings.
func (s *AppliedState) EndHistory() {
	s.formerUploads = UploadedHistory{}
	s.settings.MinOpenHistoryID = 0
	s.history.term, s.uploads = 0, Uploads{}
}

// EncodeUploads returns the payload that merges uploads into those of the log, unless its history is not historyNonce.
func EncodeUploads(historyNonce uint64, uploads Uploads) []byte {
	return appendUploads(appendVarints(appendHeader(nil, CommandRecordUploads, &Header{}), historyNonce), &uploads)
}

func (s *logState) recordUploads(payload *Payload) {
	decoder := stateDecoder{data: payload.Body}
	nonce, uploads := decoder.readUint(), decoder.readUploads()
	if !decoder.failed && nonce == s.history.nonce && max(uploads.GetEnd().Offset, uploads.KeyOffset) <= s.end.offset {
		s.uploads = s.uploads.Merge(uploads, payload.Timestamp)
		s.dropCopiedUploads()
	}
}

// limitToUploads lowers the offset that retention may reach. Segment objects are written from a replica's disk, so the
// records that only tail objects have must stay there. So must those whose keys no key object has.
func (s *logState) limitToUploads(trimLimit uint64, policy Policy) uint64 {
	if policy.WaitsForUploads && policy.NeedsReupload {
		return min(trimLimit, s.firstOffset)
	} else if policy.WaitsForUploads {
		return min(trimLimit, s.findOwnUploadedOffset(), s.FindFirstUnsavedKeyOffset())
	}
	return trimLimit
}

// appendUploads takes one byte for a log without a backup.
func appendUploads(data []byte, uploads *Uploads) []byte {
	if *uploads == (Uploads{}) {
		return appendVarints(data, 0)
	}
	data = appendVarints(data, 1, uint64(uploads.TailStartTime), uploads.KeyOffset)
	for _, m := range [...]UploadMark{uploads.Tail, uploads.Segment} {
		data = appendVarints(data, m.Byte, m.Offset, uint64(m.Timestamp), m.Hash, m.Index, m.StateHash)
	}
	return data
}

func (d *stateDecoder) readUploads() Uploads {
	if d.readUint() == 0 {
		return Uploads{}
	}
	return Uploads{TailStartTime: int64(d.readUint()), KeyOffset: d.readUint(), Tail: d.readUploadMark(), Segment: d.readUploadMark()}
}

func (d *stateDecoder) readUploadMark() UploadMark {
	return UploadMark{
		Byte: d.readUint(), Offset: d.readUint(), Timestamp: int64(d.readUint()), Hash: d.readUint(),
		Index: d.readUint(), StateHash: d.readUint(),
	}
}
