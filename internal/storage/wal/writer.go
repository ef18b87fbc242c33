package wal

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/saltmarsh/weir/internal/storage/vfs"
)

// sealDelay is the idle time after which an empty frame is written behind the last frame with records.
const sealDelay = 100 * time.Millisecond

// writer turns queued batches into frames. One goroutine owns it.
type writer struct {
	*WAL
	salt   uint64
	active *segment
	// end is the end of the last durable frame.
	end address
	// isSealed is true if the last frame has no records.
	isSealed bool
	// pending holds the batches taken from the queue, in the order in which they will be written.
	pending []*Batch
	buffer  []byte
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
			return w.maybeSeal()
		default:
			if !w.isSealed {
				sealTimer.Reset(sealDelay)
			}
			select {
			case <-w.wakeWriter:
			case <-sealTimer.C:
				err = w.maybeSeal()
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
		if !batch.IsEmpty() && batch.records[0].source != nil {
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

// computeRoom returns the payload that still fits in the active segment. The last block is kept for the empty
// frame that retires old segments when the disk is full.
func (w *writer) computeRoom() int64 {
	return w.active.capacityBytes - vfs.BlockBytes - w.active.usedBytes - frameHeaderBytes
}

func (w *writer) maybeSeal() error {
	if w.isSealed {
		return nil
	}
	if w.computeRoom() < 0 {
		if isRotated, err := w.maybeRotate(0); !isRotated {
			return err
		}
	}
	return w.writeFrame(nil, 0)
}

// writeGroup makes a prefix of pending durable.
func (w *writer) writeGroup() error {
	startTime := w.syncTimer.start()
	payloadBytes := w.pending[0].sizeBytes
	if payloadBytes > maxFrameBytes {
		return fmt.Errorf("batch is too large: sizeBytes=%d maxFrameBytes=%d", payloadBytes, maxFrameBytes)
	}
	if payloadBytes > w.computeRoom() {
		if err := w.waitForSegment(payloadBytes); err != nil {
			return err
		}
	}
	// The size of a segment, divided by the fsync time, therefore bounds the throughput.
	count, limitBytes := 1, min(w.computeRoom(), w.options.MaxSegmentBytes-frameHeaderBytes)
	for ; count < len(w.pending) && payloadBytes+w.pending[count].sizeBytes <= limitBytes; count++ {
		payloadBytes += w.pending[count].sizeBytes
	}
	if err := w.writeFrame(w.pending[:count], payloadBytes); err != nil {
		return err
	}
	duration := w.syncTimer.stop(startTime)
	w.completeBatches(count, nil)
	if w.options.OnSync != nil {
		w.options.OnSync(duration, int(payloadBytes))
	}
	return nil
}

func (w *writer) completeBatches(count int, err error) {
	for _, batch := range w.pending[:count] {
		w.pendingBytes.Add(-batch.sizeBytes)
		batch.complete(err)
	}
	w.pending = slices.Delete(w.pending, 0, count)
}

// waitForSegment activates a segment with room for payloadBytes. It waits while the disk is full.
func (w *writer) waitForSegment(payloadBytes int64) error {
	defer w.isWaitingForSpace.Store(false)
	for {
		if isRotated, err := w.maybeRotate(payloadBytes); isRotated || err != nil {
			return err
		}
		w.isWaitingForSpace.Store(true)
		if w.canRetireSegment() && w.active.usedBytes < w.active.capacityBytes {
			if err := w.writeFrame(nil, 0); err != nil {
				return err
			}
			continue
		}
		select {
		case <-time.After(spaceRetryInterval):
		case <-w.stop:
			return fmt.Errorf("stopped while waiting for space: payloadBytes=%d: %w", payloadBytes, vfs.ErrNoSpace)
		}
	}
}

// maybeRotate activates a segment with room for payloadBytes, unless the disk is full.
func (w *writer) maybeRotate(payloadBytes int64) (isRotated bool, err error) {
	sizeBytes := vfs.AlignUp(frameHeaderBytes+payloadBytes) + vfs.BlockBytes
	next := w.pool.takeSpare(sizeBytes)
	if next == nil {
		// Waiting for the allocator to pre-write a segment would stall every log.
		next, err = w.pool.createSegment(max(sizeBytes, w.pool.computeSegmentBytes()), nil)
		if isNoSpace(err) {
			return false, nil
		} else if err != nil {
			return false, err
		}
	}
	w.index.mutex.Lock()
	defer w.index.mutex.Unlock()
	next.sequence, next.usedBytes = w.end.sequence+1, 0
	w.index.segments = append(w.index.segments, next)
	w.active = next
	notify(w.wakeReclaimer)
	return true, nil
}

// writeFrame durably writes batches, whose sizes total payloadBytes, to the active segment and indexes them.
func (w *writer) writeFrame(batches []*Batch, payloadBytes int64) error {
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
	if len(batches) > 0 {
		batches[0].records = slices.DeleteFunc(batches[0].records, w.index.isOutdatedCopy)
	}
	w.index.mutex.Unlock()

	frame := w.encodeFrame(&header, batches, payloadBytes)
	if _, err := w.active.file.WriteAt(frame, int64(header.offset)); err != nil {
		return err
	}
	if err := w.active.file.Sync(); err != nil {
		return err
	}
	w.end = address{header.sequence, uint32(header.computeEnd())}
	w.isSealed = header.payloadBytes == 0
	w.position.Store(header.position)
	w.indexFrame(&header, batches)
	return nil
}

// encodeFrame completes header and returns the padded frame, which is valid until the next call.
func (w *writer) encodeFrame(header *frameHeader, batches []*Batch, payloadBytes int64) []byte {
	frame, maxBufferBytes := w.buffer, int(w.options.MaxSegmentBytes)
	if sizeBytes := int(vfs.AlignUp(frameHeaderBytes + payloadBytes)); sizeBytes > maxBufferBytes {
		frame = vfs.NewAlignedBuffer(sizeBytes)
	} else if sizeBytes > len(frame) {
		w.buffer = vfs.NewAlignedBuffer(min(2*sizeBytes, maxBufferBytes))
		frame = w.buffer
	}
	frame = frame[:frameHeaderBytes]
	for _, batch := range batches {
		for i := range batch.records {
			if i+1 < len(batch.records) {
				batch.records[i+1].prefetchPayload()
			}
			frame = batch.records[i].appendTo(frame, address{header.sequence, header.offset + uint32(len(frame))})
		}
	}
	header.payloadBytes = uint32(len(frame) - frameHeaderBytes)
	header.payloadChecksum = xxh3.Hash(frame[frameHeaderBytes:])
	header.encode(frame, w.salt)
	padded := frame[:vfs.AlignUp(int64(len(frame)))]
	clear(padded[len(frame):])
	return padded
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
