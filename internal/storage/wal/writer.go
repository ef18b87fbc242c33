package wal

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/saltmarsh/weir/internal/storage/vfs"
)

// sealDelay is the idle time after which an empty frame is written behind the last frame with records.
const sealDelay = 100 * time.Millisecond

// framesPerSegment is the least number of group commits of the current size that a new segment holds, within
// maxSegmentFactor times Options.MaxSegmentBytes. A rotation costs an fsync, so small segments would multiply the
// delay of a slow disk.
const framesPerSegment, maxSegmentFactor = 8, 4

// Below lightLoadGroupBytes per group commit, wake-ups take most of the CPU time, and the writer waits on its own thread.
// Above it, the other goroutines need that thread's processor.
const lightLoadGroupBytes = 8 << 10

// Larger group commits that begin minReleaseInterval apart, as in batch periods, release their processor while they wait
// for the disk. That saves 5 to 10% of the node's CPU time, and costs 12% if they follow each other at once.
const minReleaseInterval = 3 * time.Millisecond

// writer turns queued batches into frames. One goroutine owns it.
type writer struct {
	*WAL
	salt   uint64
	active *segment
	// end is the end of the last durable frame.
	end address
	// requiredEnd is the value for endMarker.requiredEnd.
	requiredEnd address
	// writeTimeNanos is the time that the last durable frame records.
	writeTimeNanos int64
	// isSealed is true if the last frame has no records.
	isSealed bool
	// needsDirectorySync is true until the first frame of a segment from allocateSegment is durable.
	needsDirectorySync bool
	// pending holds the batches taken from the queue, in the order in which they will be written.
	pending []*Batch
	// meanGroupBytes is a moving average of the payload of a group commit.
	meanGroupBytes int64
	// groupStartTime is that of the last group commit, on the clock of syncTimer.
	groupStartTime time.Duration
	buffer         []byte
	identity       []byte
}

// run writes batches until the WAL is closed or fails, and then fails those that remain.
func (w *writer) run() {
	if err := w.writeUntilStopped(); err != nil {
		w.fail(err)
	}
	err := w.takeQueuedBatches()
	w.completeBatches(len(w.pending), err)
}

func (w *writer) writeUntilStopped() error {
	sealTimer := time.NewTimer(sealDelay)
	defer sealTimer.Stop()
	for {
		stopErr := w.takeQueuedBatches()
		var err error
		switch {
		case stopErr != nil && !errors.Is(stopErr, ErrClosed):
			return nil
		case len(w.pending) > 0:
			err = w.writeGroup()
		case stopErr != nil:
			return w.recordCleanStop()
		default:
			if !w.isSealed {
				sealTimer.Reset(sealDelay)
			}
			if w.meanGroupBytes < lightLoadGroupBytes {
				w.wakeWriter.WaitOnThread()
			}
			select {
			case <-w.wakeWriter.Pending():
			case <-sealTimer.C:
				err = w.syncTimer.observe(w.maybeSeal)
			}
		}
		if err != nil {
			return err
		}
	}
}

// takeQueuedBatches moves the queue to pending and returns the reason why Submit refuses batches, if any.
func (w *writer) takeQueuedBatches() error {
	w.queueMutex.Lock()
	defer w.queueMutex.Unlock()
	for _, batch := range w.queue {
		if batch.hasCopies() {
			// Copies are validated against the index, which does not reflect earlier batches of the same
			// frame, so they go first. There is at most one such batch at a time.
			w.pending = slices.Insert(w.pending, 0, batch)
		} else {
			w.pending = append(w.pending, batch)
		}
	}
	clear(w.queue)
	w.queue = w.queue[:0]
	return w.stopErr
}

// hasRoom reports whether a frame of size fits in the active segment.
func (w *writer) hasRoom(size frameSize) bool {
	return w.active.usedBytes+size.computeRequiredBytes() <= w.active.capacityBytes
}

func (w *writer) maybeSeal() error {
	if w.isSealed {
		return nil
	}
	if w.hasRoom(frameSize{}) {
		return w.writeEmptyFrame()
	}
	_, err := w.maybeRotate(frameSize{})
	return err
}

func (w *writer) buildEndMarker() endMarker { return endMarker{end: w.end, requiredEnd: w.requiredEnd} }

func (w *writer) recordCleanStop() error {
	if err := w.maybeSeal(); err != nil {
		return err
	}
	marker := w.buildEndMarker()
	marker.isCleanStop = true
	return w.marker.writeDurably(marker)
}

// writeGroup makes a prefix of pending durable.
func (w *writer) writeGroup() error {
	startTime := w.syncTimer.start()
	size := w.pending[0].size
	if size.computeRequiredBytes() > maxFrameBytes {
		return fmt.Errorf("batch is too large: sizeBytes=%d maxFrameBytes=%d", size.payloadBytes, maxFrameBytes)
	}
	if err := w.maybeRotateForGroup(); err != nil {
		return err
	}
	if !w.hasRoom(size) {
		if err := w.waitForSegment(size); err != nil {
			return err
		}
	}
	// The size of a segment, divided by the fsync time, therefore bounds the throughput.
	count := 1
	for ; count < len(w.pending); count++ {
		larger := size.add(w.pending[count].size)
		if !w.hasRoom(larger) || larger.computeRequiredBytes() > w.options.MaxSegmentBytes {
			break
		}
		size = larger
	}
	w.active.file.SetProcessorRelease(w.meanGroupBytes >= lightLoadGroupBytes && startTime-w.groupStartTime >= minReleaseInterval)
	w.groupStartTime = startTime
	if err := w.writeFrame(w.pending[:count], size); err != nil {
		return err
	}
	duration := w.syncTimer.stop(startTime)
	w.meanGroupBytes += (size.payloadBytes - w.meanGroupBytes) / 16
	w.completeBatches(count, nil)
	if w.options.OnSync != nil {
		w.options.OnSync(duration, int(size.payloadBytes))
	}
	return nil
}

func (w *writer) completeBatches(count int, err error) {
	for _, batch := range w.pending[:count] {
		w.pendingBytes.Add(-batch.size.payloadBytes)
		batch.complete(err)
	}
	w.pending = slices.Delete(w.pending, 0, count)
}

// maybeRotateForGroup activates a segment for several groups of the size of pending, unless the disk is full or
// the active one has room for pending or for a quarter of the largest frame.
func (w *writer) maybeRotateForGroup() error {
	var size frameSize
	for _, batch := range w.pending {
		size = size.add(batch.size)
	}
	groupBytes := size.computeRequiredBytes()
	if w.active.capacityBytes-w.active.usedBytes >= min(groupBytes, w.options.MaxSegmentBytes/4) {
		return nil
	}
	maxBytes := w.options.MaxSegmentBytes
	if w.options.Scheduler.IsDiskSlow() {
		maxBytes *= maxSegmentFactor
	}
	segmentBytes := min(framesPerSegment*groupBytes, maxBytes)
	next := w.pool.takeSpare(segmentBytes)
	if next == nil {
		// The margin lets the segment be reused when groups are larger.
		segmentBytes = max(min(2*segmentBytes, maxBytes), w.pool.computeSegmentBytes())
		var err error
		next, err = w.pool.allocateSegment(segmentBytes)
		if isNoSpace(err) {
			return nil
		} else if err != nil {
			return err
		}
		w.needsDirectorySync = true
	}
	w.activateSegment(next)
	return w.writeEmptyFrame()
}

// waitForSegment activates a segment with room for a frame of size. It waits while the disk is full.
func (w *writer) waitForSegment(size frameSize) error {
	defer w.isWaitingForSpace.Store(false)
	for {
		if isRotated, err := w.maybeRotate(size); isRotated || err != nil {
			return err
		}
		w.isWaitingForSpace.Store(true)
		if w.canRetireSegment() && w.active.usedBytes+emptyWriteBytes <= w.active.capacityBytes {
			if err := w.writeEmptyFrame(); err != nil {
				return err
			}
			continue
		}
		if !w.waitToRetry() {
			return fmt.Errorf("stopped while waiting for space: payloadBytes=%d: %w", size.payloadBytes, vfs.ErrNoSpace)
		}
	}
}

// waitToRetry returns false if the WAL stops before the next attempt on a full disk is due.
func (w *writer) waitToRetry() bool {
	select {
	case <-time.After(spaceRetryInterval):
		return true
	case <-w.stop:
		return false
	}
}

// repeatOverwrite calls overwrite until it has space. Recovery does not wait, because nothing could stop it.
func (w *writer) repeatOverwrite(overwrite func() error) error {
	err := overwrite()
	if isNoSpace(err) && w.marker != nil {
		wasWaiting := w.isWaitingForSpace.Swap(true)
		defer w.isWaitingForSpace.Store(wasWaiting)
		for isNoSpace(err) && w.waitToRetry() {
			err = overwrite()
		}
	}
	return err
}

// maybeRotate activates a segment with room for a frame of size, unless the disk is full. The segment starts with an
// empty frame, because its first frame has no trailer to overwrite that would tell a torn write from damage.
func (w *writer) maybeRotate(size frameSize) (isRotated bool, err error) {
	next, err := w.pool.acquireSegment(vfs.BlockBytes + size.computeRequiredBytes())
	if isNoSpace(err) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	w.activateSegment(next)
	return true, w.writeEmptyFrame()
}

func (w *writer) activateSegment(next *segment) {
	w.index.mutex.Lock()
	defer w.index.mutex.Unlock()
	next.sequence = w.end.sequence + 1
	next.usedBytes = 0
	w.index.segments = append(w.index.segments, next)
	w.active = next
	notify(w.wakeReclaimer)
}

func (w *writer) writeEmptyFrame() error { return w.writeFrame(nil, frameSize{}) }

// writeFrame durably writes batches, whose sizes total size, to the active segment and indexes them.
func (w *writer) writeFrame(batches []*Batch, size frameSize) error {
	header, err := w.persistFrame(batches, size)
	if err != nil {
		return err
	}
	w.indexFrame(&header, batches)
	if w.marker == nil {
		return nil
	}
	return w.repeatOverwrite(func() error { return w.marker.write(w.buildEndMarker()) })
}

// persistFrame is the part of writeFrame that changes the segment.
func (w *writer) persistFrame(batches []*Batch, size frameSize) (frameHeader, error) {
	header := frameHeader{
		address:     address{w.active.sequence, uint32(w.active.usedBytes)},
		previousEnd: w.end,
		position:    w.position.Load(),
		inode:       w.active.inode,
	}
	if slices.ContainsFunc(batches, func(batch *Batch) bool { return batch.changesLog }) {
		header.position++
	}
	w.index.mutex.Lock()
	header.oldestSequence = w.index.findOldestLiveSequence()
	if len(batches) > 0 && batches[0].hasCopies() {
		batches[0].records = slices.DeleteFunc(batches[0].records, w.index.isOutdatedCopy)
	}
	w.index.mutex.Unlock()

	isIdle := len(batches) == 0 && (header.offset > 0 || len(w.pending) == 0)
	needsMarkerSync, err := w.prepareEndMarker(isIdle)
	if err != nil {
		return header, err
	}
	blocks := w.encodeFrame(&header, batches, size)
	writeBlocks := func() error {
		return w.repeatOverwrite(func() error { return w.active.writeBlocks(blocks, int64(header.offset)) })
	}
	err = w.options.Scheduler.RunCommit(int64(len(blocks)), writeBlocks, func() error { return w.syncFrame(needsMarkerSync) })
	if err != nil {
		return header, err
	}
	w.end = header.computeEndAddress()
	w.writeTimeNanos = header.writeTimeNanos
	w.isSealed = header.payloadBytes == 0
	if !w.isSealed || header.offset == 0 {
		w.requiredEnd = w.end
	}
	w.position.Store(header.position)
	return header, nil
}

// prepareEndMarker precedes the write of a frame, and reports whether the marker must be synced together with it.
// It syncs a late write of the marker first, so that no power loss leaves both files as isOverwritten describes.
func (w *writer) prepareEndMarker(isIdle bool) (needsSync bool, err error) {
	if w.marker == nil {
		return false, nil
	}
	needsSync = w.marker.isSyncDue(w.buildEndMarker(), isIdle)
	if needsSync {
		if err := w.repeatOverwrite(func() error { return w.marker.writeBothCopies(w.buildEndMarker()) }); err != nil {
			return false, err
		}
	}
	if isWriteLate(w.marker.unsyncedWriteNanos, w.writeTimeNanos) {
		return false, w.options.Scheduler.RunCommit(vfs.BlockBytes, func() error { return nil }, w.marker.sync)
	}
	return needsSync, nil
}

// syncFrame makes a written frame durable and, concurrently, whichever is due of its segment's directory entry and the
// end marker of the previous frame.
func (w *writer) syncFrame(needsMarkerSync bool) error {
	var syncs errgroup.Group
	if needsMarkerSync {
		syncs.Go(w.marker.sync)
	}
	if w.needsDirectorySync {
		w.needsDirectorySync = false
		syncs.Go(w.pool.syncDirectory)
	}
	err := w.active.file.Sync()
	return errors.Join(err, syncs.Wait())
}

// acquireBuffer returns at least sizeBytes, which are valid until the next call.
func (w *writer) acquireBuffer(sizeBytes int64) []byte {
	if sizeBytes > w.options.MaxSegmentBytes {
		return vfs.NewAlignedBuffer(int(sizeBytes))
	}
	if sizeBytes > int64(len(w.buffer)) {
		w.buffer = vfs.NewAlignedBuffer(int(min(2*sizeBytes, w.options.MaxSegmentBytes)))
	}
	return w.buffer
}

// encodeFrame completes header and returns the padded frame with its trailer, which is valid until the next call.
func (w *writer) encodeFrame(header *frameHeader, batches []*Batch, size frameSize) []byte {
	w.identity = encodeIdentity(w.identity, batches)
	header.identityBytes = uint32(len(w.identity))
	header.trailerBytes = uint32(computeTrailerBytes(int64(len(w.identity))))
	frame := w.acquireBuffer(size.computeRequiredBytes())[:header.computePayloadStart()]
	recordIndex := 0
	for _, batch := range batches {
		for i := range batch.records {
			start := len(frame)
			frame = batch.records[i].appendTo(frame, address{header.sequence, header.offset + uint32(start)})
			setRecordChecksum(w.identity, recordIndex, frame[start:])
			recordIndex++
		}
	}
	payload := frame[header.computePayloadStart():]
	header.payloadBytes = uint32(len(payload))
	header.payloadChecksum = xxh3.Hash(payload)
	header.identityChecksum = xxh3.Hash(w.identity)
	header.replacedChecksum = w.active.getBlockChecksum(header.computeEnd())
	header.writeTimeNanos = time.Now().UnixNano()
	header.encode(frame, w.salt)
	copy(frame[frameHeaderBytes:], w.identity)

	trailerStart := vfs.AlignUp(int64(len(frame)))
	blocks := frame[:trailerStart+int64(header.trailerBytes)]
	clear(blocks[len(frame):trailerStart])
	fillTrailer(blocks[trailerStart:], frame[:frameHeaderBytes], w.identity)
	return blocks
}

// indexFrame applies a durable frame to the index and retires the segments before its oldestSequence.
func (w *writer) indexFrame(header *frameHeader, batches []*Batch) {
	w.index.mutex.Lock()
	defer w.index.mutex.Unlock()
	w.active.usedBytes = header.computeEnd()
	for _, batch := range batches {
		w.index.prefetchLogs(batch.records)
		for i := range batch.records {
			w.index.apply(&batch.records[i])
		}
	}
	if count := int(header.oldestSequence - w.index.segments[0].sequence); count > 0 {
		w.pool.addSpares(w.index.segments[:count]...)
		w.index.segments = slices.Delete(w.index.segments, 0, count)
	}
}
