package wal

import (
	"fmt"
	"sync"

	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/ids"
)

// targetRecordBytes bounds a record of several entries. A record is the unit of checksum and of reading, so
// this also bounds the excess that ReadEntries reads for one entry.
const targetRecordBytes = 128 << 10

// Batch is a list of records that take effect in order. It references the payloads passed to it, which must not
// change until its callback has run. It is not safe for concurrent use. If its write is torn or damaged, Open may
// return only a prefix of each replica's entries, snapshots and checkpoints; see LogState.VoteFloor.
//
// Every record names the local replica of its log. A record of a newer replica discards the state of the
// log's previous replica, and a record of an older generation is ignored.
type Batch struct {
	records []record
	// entries backs the entries of all records, so that a recycled batch does not allocate.
	entries   []raft.Entry
	size      frameSize
	onDurable func(error)
	// changesLog is true if the batch advances DurablePosition.
	changesLog bool
}

var batchPool = sync.Pool{New: func() any { return new(Batch) }}

// NewBatch returns an empty batch from a pool, to which Submit returns it.
func NewBatch() *Batch { return batchPool.Get().(*Batch) }

// complete runs the callback and returns the batch to the pool.
func (b *Batch) complete(err error) {
	if b.onDurable != nil {
		b.onDurable(err)
	}
	clear(b.records)
	clear(b.entries)
	*b = Batch{records: b.records[:0], entries: b.entries[:0]}
	batchPool.Put(b)
}

// IsEmpty reports whether the batch has no records.
func (b *Batch) IsEmpty() bool { return len(b.records) == 0 }

// hasCopies reports whether the batch is the reclaimer's, which has only copies.
func (b *Batch) hasCopies() bool { return !b.IsEmpty() && b.records[0].source != nil }

func (b *Batch) addRecord(r record) {
	b.records = append(b.records, r)
	b.size = b.size.add(frameSize{r.computeSize(), r.computeMaxSummaryBytes()})
	b.changesLog = b.changesLog || (r.source == nil && !r.kind.isValue())
}

// AddEntries appends consecutive entries to log, discarding its entries from entries[0].Index on. Every
// entry must have its Data. The slice is copied and may be reused at once.
func (b *Batch) AddEntries(log ids.LogID, replica ids.ReplicaID, entries []raft.Entry) {
	b.addEntryRecords(record{kind: kindEntries, log: log, replica: replica}, entries)
}

// addEntryRecords splits entries into copies of template of about targetRecordBytes each.
func (b *Batch) addEntryRecords(template record, entries []raft.Entry) {
	start := len(b.entries)
	sizeBytes := 0
	for i, entry := range entries {
		if entry.Index != entries[0].Index+uint64(i) || entry.IsEvicted() {
			panic(fmt.Sprintf("wal: entry is out of order or evicted: log=%d firstIndex=%d i=%d Index=%d Size=%d len(Data)=%d",
				template.log, entries[0].Index, i, entry.Index, entry.Size, len(entry.Data)))
		}
		b.entries = append(b.entries, entry)
		sizeBytes += entryHeaderBytes + len(entry.Data)
		if i+1 == len(entries) || sizeBytes+len(entries[i+1].Data) > targetRecordBytes {
			template.index = b.entries[start].Index
			template.entries = b.entries[start:]
			b.addRecord(template)
			start = len(b.entries)
			sizeBytes = 0
		}
	}
}

// AddHardState replaces the hard state of log.
func (b *Batch) AddHardState(log ids.LogID, replica ids.ReplicaID, state raft.HardState) {
	b.addRecord(record{kind: kindHardState, log: log, replica: replica, hardState: state})
}

// AddCheckpoint records that the store durably covers log up to index. Open returns the newest checkpoint and
// only the entries after it. A checkpoint with a lower index than the current one is ignored.
func (b *Batch) AddCheckpoint(log ids.LogID, replica ids.ReplicaID, index uint64, checkpoint []byte) {
	b.addRecord(record{kind: kindCheckpoint, log: log, replica: replica, index: index, data: checkpoint})
}

// AddSnapshot is AddCheckpoint for an installed snapshot. It also releases the entries up to index and,
// unless keepSuffix is set, discards those after it.
func (b *Batch) AddSnapshot(log ids.LogID, replica ids.ReplicaID, index uint64, checkpoint []byte, keepSuffix bool) {
	kind := kindSnapshotDiscardSuffix
	if keepSuffix {
		kind = kindSnapshotKeepSuffix
	}
	b.addRecord(record{kind: kind, log: log, replica: replica, index: index, data: checkpoint})
}

// AddDelete discards all state of log. The caller must submit no later record for replica, because that
// would create the log again.
func (b *Batch) AddDelete(log ids.LogID, replica ids.ReplicaID) {
	b.addRecord(record{kind: kindDeleteLog, log: log, replica: replica})
}

// SetValue stores a node-level value. Keys that start with "wal." are reserved.
func (b *Batch) SetValue(key string, value []byte) {
	b.addRecord(record{kind: kindSetValue, key: key, data: value})
}

// DeleteValue removes a node-level value.
func (b *Batch) DeleteValue(key string) { b.addRecord(record{kind: kindDeleteValue, key: key}) }

// SetRollbackMark sets Recovered.IsRollbackPossible for later calls of Open.
func (b *Batch) SetRollbackMark() { b.SetValue(rollbackMarkKey, nil) }

// NarrowRollbackMark is SetRollbackMark with Recovered.RollbackExceptions, which new evidence of a rollback empties.
func (b *Batch) NarrowRollbackMark(exceptions []byte) { b.SetValue(rollbackMarkKey, exceptions) }

// ClearRollbackMark resets Recovered.IsRollbackPossible for later calls of Open.
func (b *Batch) ClearRollbackMark() { b.DeleteValue(rollbackMarkKey) }
