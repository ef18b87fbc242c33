package wal

import (
	"slices"
	"time"

	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/sys/timer"
)

const (
	reclaimInterval           = 200 * time.Millisecond
	checkpointRequestInterval = 500 * time.Millisecond
	// minCopyBatchBytes is small enough to add under a millisecond to the group commit that carries it.
	minCopyBatchBytes = 512 << 10
	// slowSyncDelay is the SyncDelay above which an idle WAL writes empty frames to measure it again.
	slowSyncDelay = 10 * time.Millisecond
)

// copySource identifies what a copied record was read from, so that the writer can drop the copy if a later
// record has superseded the original.
type copySource struct {
	location location
	// log and truncationCount are set for entries, which may come from several records.
	log             *logIndex
	truncationCount uint64
}

// isOutdatedCopy reports whether r is a copy whose original is no longer live.
func (x *index) isOutdatedCopy(r record) bool {
	log := x.logs[r.log]
	switch {
	case r.source == nil:
		return false
	case r.kind == kindSetValue:
		return x.values[r.key] != r.source.location
	case r.kind == kindCopiedEntries:
		return log != r.source.log || log.truncationCount != r.source.truncationCount
	case r.kind == kindVoteFloor:
		return log == nil || log.voteFloorRecord != r.source.location
	default:
		return log == nil || (log.hardState != r.source.location && log.checkpoint != r.source.location)
	}
}

// reclaimer frees the oldest segments. One goroutine owns it.
type reclaimer struct {
	*WAL
	lastRequestTime time.Time
	// batch collects copies whose payloads alias source, the segment being copied.
	batch  *Batch
	source segmentImage
}

func (c *reclaimer) run() error {
	for {
		select {
		case <-timer.AfterAligned(reclaimInterval):
		case <-c.wakeReclaimer:
		case <-c.stop:
			return nil
		}
		if err := c.reclaimSegments(); err != nil && !isClosed(c.stop) {
			return err
		}
	}
}

func (c *reclaimer) reclaimSegments() error {
	defer func() { c.source = segmentImage{} }()
	for !isClosed(c.stop) {
		c.maybeRequestCheckpoints()
		oldest := c.selectSegmentToCopy()
		if oldest == nil {
			break
		}
		err := c.copyForward(oldest)
		oldest.readerCount.Add(-1)
		if err != nil {
			return err
		}
	}
	if c.PendingBytes() == 0 && (c.canRetireSegment() || (c.SyncDelay() > slowSyncDelay && !c.IsFull())) {
		return c.Write(NewBatch())
	}
	return nil
}

func (w *WAL) canRetireSegment() bool {
	w.index.mutex.Lock()
	defer w.index.mutex.Unlock()
	return w.index.findOldestLiveSequence() > w.index.segments[0].sequence
}

// measureRetained returns the segments from the oldest live one on, and the space that they occupy.
func (x *index) measureRetained() (segments []*segment, sizeBytes int64) {
	segments = x.segments[x.findOldestLiveSequence()-x.segments[0].sequence:]
	for _, s := range segments[:len(segments)-1] {
		// Copying cannot free the first frame or the space for the last trailer.
		sizeBytes += s.capacityBytes - emptyWriteBytes
	}
	return segments, sizeBytes + segments[len(segments)-1].usedBytes
}

// maybeRequestCheckpoints names the logs with entries in the older half of the WAL. Naming many logs at once
// lets their checkpoints share fsyncs.
func (c *reclaimer) maybeRequestCheckpoints() {
	if c.options.OnCheckpointNeeded == nil || time.Since(c.lastRequestTime) < checkpointRequestInterval {
		return
	}
	c.index.mutex.Lock()
	segments, retainedBytes := c.index.measureRetained()
	lastSequence := segments[(len(segments)-1)/2].sequence
	c.index.mutex.Unlock()
	if retainedBytes <= c.options.CheckpointBytes && !c.IsFull() {
		return
	}
	var logs []ids.LogID
	for _, log := range c.index.listLogs() {
		c.index.mutex.Lock()
		if slices.ContainsFunc(log.spans, func(s span) bool { return s.sequence <= lastSequence }) {
			logs = append(logs, log.id)
		}
		c.index.mutex.Unlock()
	}
	c.lastRequestTime = time.Now()
	if len(logs) > 0 {
		c.options.OnCheckpointNeeded(logs)
	}
}

// selectSegmentToCopy returns the oldest live segment, with its readerCount increased, if its records should
// be copied forward. Every condition needs garbage in proportion to the live bytes, which bounds the write
// amplification.
func (c *reclaimer) selectSegmentToCopy() *segment {
	spareBytes := c.pool.countSpareBytes()
	c.index.mutex.Lock()
	defer c.index.mutex.Unlock()
	segments, retainedBytes := c.index.measureRetained()
	oldest := segments[0]
	liveBytes := c.index.liveBytes
	garbageBytes := retainedBytes - liveBytes
	var shouldCopy bool
	switch {
	case len(segments) == 1 || garbageBytes < oldest.capacityBytes/2:
	case c.IsFull():
		shouldCopy = garbageBytes > liveBytes/4 && oldest.liveBytes <= spareBytes/2
	case oldest.spanCount == 0 && garbageBytes > liveBytes:
		// No checkpoint will free hard states and values, and they are small.
		shouldCopy = true
	default:
		shouldCopy = garbageBytes > max(c.options.CheckpointBytes*3/2, liveBytes/2)
	}
	if !shouldCopy {
		return nil
	}
	oldest.readerCount.Add(1)
	return oldest
}

// copyForward rewrites the live records of source, which is not the active segment, at the end of the WAL.
func (c *reclaimer) copyForward(source *segment) error {
	c.source.reset(source)
	c.batch = NewBatch()
	var locations []location
	for _, log := range c.index.listLogs() {
		c.index.mutex.Lock()
		locations = append(locations, log.hardState, log.checkpoint, log.voteFloorRecord)
		origin := &copySource{log: log, truncationCount: log.truncationCount}
		var spans []span
		for i := 0; i < len(log.spans) && source.spanCount > 0; i++ {
			if log.spans[i].sequence == source.sequence {
				spans = append(spans, log.spans[i])
			}
		}
		c.index.mutex.Unlock()
		if err := c.copySpans(origin, spans); err != nil {
			return err
		}
	}
	c.index.mutex.Lock()
	for _, value := range c.index.values {
		locations = append(locations, value)
	}
	c.index.mutex.Unlock()
	for _, original := range locations {
		if original.sequence == source.sequence {
			if err := c.copyRecord(original); err != nil {
				return err
			}
		}
	}
	return c.Write(c.batch)
}

// copySpans merges consecutive spans into large records, which also shrinks the index.
func (c *reclaimer) copySpans(origin *copySource, spans []span) error {
	template := record{kind: kindCopiedEntries, log: origin.log.id, replica: origin.log.replica, source: origin}
	var r record
	var run []raft.Entry
	var runBytes uint32
	for i, s := range spans {
		data, err := c.source.readRecord(s.location)
		if err != nil {
			return err
		}
		entries, err := r.decodeSpan(data, template.log, s)
		if err != nil {
			return err
		}
		run = append(run, entries...)
		runBytes += s.sizeBytes
		if i+1 < len(spans) && spans[i+1].first == s.end() && runBytes+spans[i+1].sizeBytes <= targetRecordBytes {
			continue
		}
		c.batch.addEntryRecords(template, run)
		run = run[:0]
		runBytes = 0
		if err := c.maybeWriteBatch(); err != nil {
			return err
		}
	}
	return nil
}

// copyRecord copies a hard state, checkpoint, vote floor or value.
func (c *reclaimer) copyRecord(original location) error {
	data, err := c.source.readRecord(original)
	if err != nil {
		return err
	}
	var r record
	if err := r.decode(data, original.address); err != nil {
		return err
	}
	if r.kind == kindSnapshotKeepSuffix || r.kind == kindSnapshotDiscardSuffix {
		// The copy must not discard the entries that followed the snapshot.
		r.kind = kindCheckpoint
	}
	r.source = &copySource{location: original}
	c.batch.addRecord(r)
	return c.maybeWriteBatch()
}

// maybeWriteBatch writes the copies once there are enough. The batch grows with the foreground's group commits,
// so that copying stays faster than new writes on a slow disk. It stays well below the size of a segment, so
// that little space is left unused at a segment's end.
func (c *reclaimer) maybeWriteBatch() error {
	limitBytes := min(max(minCopyBatchBytes, 2*c.PendingBytes()), c.pool.computeSegmentBytes()/8)
	if c.batch.size.payloadBytes < limitBytes {
		return nil
	}
	batch := c.batch
	c.batch = NewBatch()
	return c.Write(batch)
}
