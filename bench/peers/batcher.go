package main

import (
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/saltmarsh/weir/internal/sys/timer"
)

const (
	maxBatchRecords   = 256
	maxBatchBytes     = 512 << 10
	batcherShardCount = 4
)

// batcher gives a peer's client what weir's has built in: it collects the appends to one log for a linger
// time and sends them together. A batch has the ID of its first append.
type batcher struct {
	options clusterOptions
	// submitBatch does not retain values, which are the concatenated records.
	submitBatch func(id appendID, logIndex int, values []byte, deadline time.Time)
	linger      atomic.Int64
	shards      [batcherShardCount]batcherShard
	// memberIDs maps a batch of several appends to their []appendID, until it is acknowledged.
	memberIDs sync.Map
	isStopped atomic.Bool
	flushers  sync.WaitGroup
}

// batcherShard has the logs whose index modulo batcherShardCount is its own.
type batcherShard struct {
	mutex   sync.Mutex
	pending map[int]*pendingBatch
}

type pendingBatch struct {
	values   []byte
	deadline time.Time
}

var pendingBatches = sync.Pool{New: func() any { return new(pendingBatch) }}

func startBatcher(options clusterOptions, submitBatch func(appendID, int, []byte, time.Time)) *batcher {
	b := &batcher{options: options, submitBatch: submitBatch}
	for index := range b.shards {
		b.shards[index].pending = make(map[int]*pendingBatch)
		b.flushers.Go(func() { b.flushPeriodically(&b.shards[index]) })
	}
	return b
}

func (b *batcher) setLinger(linger time.Duration) { b.linger.Store(int64(linger)) }

func (b *batcher) stopBatcher() {
	b.isStopped.Store(true)
	b.flushers.Wait()
}

func (b *batcher) submitAppend(id appendID, logIndex int, value []byte, deadline time.Time) {
	if b.linger.Load() == 0 {
		b.submitBatch(id, logIndex, value, deadline)
		return
	}
	shard := &b.shards[logIndex%batcherShardCount]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	batch := shard.pending[logIndex]
	if batch == nil {
		batch = pendingBatches.Get().(*pendingBatch)
		shard.pending[logIndex], batch.values = batch, batch.values[:0]
	}
	batch.values = append(batch.values, value...)
	batch.deadline = deadline
}

func (b *batcher) flushPeriodically(shard *batcherShard) {
	recordBytes := b.options.recordBytes
	batchBytes := min(maxBatchRecords, maxBatchBytes/recordBytes) * recordBytes
	for flushed := make(map[int]*pendingBatch); !b.isStopped.Load(); clear(flushed) {
		flushTime := time.Now()
		shard.mutex.Lock()
		flushed, shard.pending = shard.pending, flushed
		shard.mutex.Unlock()
		for logIndex, batch := range flushed {
			for values := range slices.Chunk(batch.values, batchBytes) {
				b.submitBatch(b.registerBatch(values), logIndex, values, batch.deadline)
			}
			pendingBatches.Put(batch)
		}
		interval := time.Duration(b.linger.Load())
		if interval == 0 {
			interval = 10 * time.Millisecond
		}
		timer.Sleep(interval - time.Since(flushTime))
	}
}

// registerBatch returns the batch's ID. It relies on each value beginning with its append's ID.
func (b *batcher) registerBatch(values []byte) appendID {
	var ids []appendID
	for value := range slices.Chunk(values, b.options.recordBytes) {
		ids = append(ids, appendID(binary.LittleEndian.Uint64(value)))
	}
	if len(ids) > 1 {
		b.memberIDs.Store(ids[0], ids)
	}
	return ids[0]
}

func (b *batcher) acknowledgeBatch(id appendID, firstOffset uint64) {
	ids, hasMembers := b.memberIDs.LoadAndDelete(id)
	if !hasMembers {
		b.options.onAcknowledged(id, firstOffset)
		return
	}
	for index, memberID := range ids.([]appendID) {
		b.options.onAcknowledged(memberID, firstOffset+uint64(index))
	}
}
