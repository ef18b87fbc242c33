package kafka

// This file reads the partitions of a Fetch request, concurrently where that needs the disk.

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/twmb/franz-go/pkg/kerr"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/node"
	"github.com/saltmarsh/weir/internal/record"
	"github.com/saltmarsh/weir/internal/server/kafka/batch"
	"github.com/saltmarsh/weir/internal/server/kafka/epoch"
)

const (
	// maxConcurrentReads bounds the disk reads of one request.
	maxConcurrentReads = 8
	// minZstdFetchVersion is the first whose clients can read zstd.
	minZstdFetchVersion = 10
)

// partitionRead is one attempt to add records to a partition of the response.
type partitionRead struct {
	call *fetchCall
	// index is that in fetchCall.reads.
	index   int
	view    *node.LogView
	encoder batch.Encoder
	// formerBytes is the size of encoder.Output before the read, and grantedBytes what the read may add.
	formerBytes, grantedBytes int
	// reservedBytes is what readPartitions has set aside for the read.
	reservedBytes int
	// buffer is from weirv1.BufferPool, or nil.
	buffer *[]byte
	// ahead, unless it is nil, may already have the records.
	ahead  *readAhead
	result node.ReadResult
	err    error
}

var partitionReads = sync.Pool{New: func() any { return new(partitionRead) }}

// readPartitions adds about maxBytes of records, or less if the node has little memory for responses.
func (f *fetchCall) readPartitions(ctx context.Context, maxBytes int) (hasBudget bool) {
	gateway := f.server.config.Gateway
	grantedBytes := gateway.ReserveResponse(maxBytes)
	defer gateway.ChargeResponse(-grantedBytes)
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	hasBudget = grantedBytes > 0
	remainingBytes := grantedBytes
	// The reads complete in the order of the request, so that its first partition with records always gets some.
	var pending []*partitionRead
	var group sync.WaitGroup
	runningCount := 0
	completeReads := func() {
		group.Wait()
		for _, read := range pending {
			remainingBytes += read.reservedBytes - read.getAddedBytes()
			hasBudget = f.completeRead(ctx, read) && hasBudget
			*read = partitionRead{}
			partitionReads.Put(read)
		}
		pending = pending[:0]
		runningCount = 0
	}
	views, errs := f.node.CaptureViews(f.reads, grantedBytes)
	for index := range views {
		// A read costs a whole append however little it may add, so the last quarter of the grant is not divided.
		minBytes := min(f.reads[index].MaxBytes, grantedBytes/4+1)
		if runningCount == 0 || runningCount == maxConcurrentReads || remainingBytes < minBytes {
			completeReads()
		}
		read := partitionReads.Get().(*partitionRead)
		*read = partitionRead{call: f, index: index, view: &views[index], err: errs[index]}
		if remainingBytes >= minBytes {
			read.grantedBytes = max(min(f.reads[index].MaxBytes, remainingBytes), 0)
		}
		if read.grantedBytes > 0 && read.view.NeedsDisk(f.reads[index].From) {
			read.reservedBytes = read.grantedBytes
			read.ahead = f.takeReadAhead(read)
			runningCount++
			group.Go(func() { read.run(ctx) })
		} else {
			read.run(ctx)
			read.reservedBytes = read.getAddedBytes()
		}
		remainingBytes -= read.reservedBytes
		pending = append(pending, read)
	}
	completeReads()
	return hasBudget
}

// run changes nothing outside r, so it may be concurrent with that of other partitions.
func (r *partitionRead) run(ctx context.Context) {
	f := r.call
	selection := f.reads[r.index]
	output := f.responses[r.index].RecordBatches
	r.formerBytes = len(output)
	r.encoder = batch.Encoder{
		Output: output, MaxBytes: len(output) + r.grantedBytes, NextOffset: selection.From,
		LeaderEpoch: epoch.EncodePresentHistory(f.state.Log(selection.Log)),
	}
	if r.err != nil {
		return
	}
	maxBytes := r.grantedBytes
	if r.ahead != nil && r.adoptReadAhead(ctx) {
		maxBytes = 0 // The read only checks the offset against the present range of the log.
	}
	result, err := f.node.ReadBatches(ctx, r.view, selection.From, maxBytes, func(stored *record.Batch) (needsMore bool) {
		needsMore, r.err = r.addBatch(ctx, stored)
		return needsMore && r.err == nil
	})
	r.encoder.Flush()
	r.shrinkOutput()
	r.result = result
	r.err = cmp.Or(err, r.err)
}

func (r *partitionRead) getAddedBytes() int { return len(r.encoder.Output) - r.formerBytes }

func (r *partitionRead) addBatch(ctx context.Context, stored *record.Batch) (isComplete bool, err error) {
	if !stored.IsCompressed {
		r.allocateOutput(stored, len(stored.Body))
		return r.encoder.AddRecords(stored)
	}
	compressed, err := record.DecodeCompressed(stored.Body)
	if err != nil {
		return false, err
	}
	if !compressed.IsImplicit && (compressed.Codec != record.CodecZstd || r.call.version >= minZstdFetchVersion) {
		r.allocateOutput(stored, len(stored.Body))
		return r.encoder.AddCompressed(stored, &compressed), nil
	}
	decompressions := r.call.server.fetchDecompressions
	if err := decompressions.Acquire(ctx, 1); err != nil {
		return false, err
	}
	defer decompressions.Release(1)
	r.allocateOutput(stored, compressed.ExpandedBytes)
	return r.encoder.AddRecords(stored)
}

// allocateOutput gives an empty encoder a buffer for the rest of the log, judging by its first batch, which has sizeBytes.
func (r *partitionRead) allocateOutput(first *record.Batch, sizeBytes int) {
	if len(r.encoder.Output) > 0 {
		return
	}
	const maxOverheadBytes = 80 // A batch header, and the lengths and deltas of one record.
	recordCount := min(r.view.Gaps.CountRecords(first.Offset, max(r.view.NextOffset, first.EndOffset())), uint64(r.grantedBytes))
	estimatedBytes := int(recordCount) * (sizeBytes/int(first.RecordCount) + maxOverheadBytes)
	r.buffer = weirv1.BufferPool.Get(min(estimatedBytes, r.grantedBytes))
	r.encoder.Output = (*r.buffer)[:0]
}

// shrinkOutput replaces a buffer that allocateOutput has overestimated, because a response is charged only for its used bytes.
func (r *partitionRead) shrinkOutput() {
	const maxCapacityFactor, maxSpareBytes = 2, 4 << 10
	if r.buffer == nil || cap(*r.buffer) <= maxCapacityFactor*len(r.encoder.Output)+maxSpareBytes {
		return
	}
	r.encoder.Output = slices.Clone(r.encoder.Output)
	weirv1.BufferPool.Put(r.buffer)
	r.buffer = nil
}

// completeRead adds the result of read to the response. It returns false if the node has no memory for that.
func (f *fetchCall) completeRead(ctx context.Context, read *partitionRead) (hasBudget bool) {
	if read.buffer != nil {
		*f.borrowedBuffers = append(*f.borrowedBuffers, read.buffer)
	}
	selection, result, err := &f.reads[read.index], read.result, read.err
	log := f.state.Log(selection.Log)
	if read.grantedBytes > 0 {
		err = f.server.escalateReadError(log, readKey{log: log.ID, start: int64(selection.From)}, err)
	}
	result = raiseToFirstOffset(log, result)
	// The next record gets MinOffset if the end is lower.
	if err == nil && selection.From > result.EndOffset && selection.From != log.MinOffset() {
		// A new leader may not yet know of all that its predecessor committed.
		result, err = readOffsets(ctx, f.node, log)
		if err == nil && selection.From > result.EndOffset {
			err = kerr.OffsetOutOfRange
		}
	}
	err = explainLostOffset(log, selection.From, err)
	// A consumer from another history must validate its position, and not reset it as out of range.
	err = cmp.Or(f.server.confirmHistory(f.node, log), err)
	if err != nil {
		f.failPartition(read.index, err)
		return true
	}
	response := f.responses[read.index]
	response.HighWatermark = int64(result.EndOffset)
	response.LastStableOffset = int64(result.EndOffset)
	response.LogStartOffset = int64(result.FirstOffset)
	// A partition's first record or compressed batch may exceed its grant. Otherwise busy partitions could delay it indefinitely.
	addedBytes := read.getAddedBytes()
	hasBudget = addedBytes <= read.grantedBytes || f.server.config.Gateway.CheckResponseRoom(addedBytes) == nil
	if addedBytes > 0 && hasBudget && (f.sizeBytes == 0 || f.sizeBytes+addedBytes <= f.maxBytes) {
		response.RecordBatches = read.encoder.Output
		f.sizeBytes += addedBytes
		f.server.config.Gateway.ChargeResponse(addedBytes)
		selection.MaxBytes -= addedBytes
		selection.From = read.encoder.NextOffset
		if selection.From < read.view.AppliedOffset && len(f.nextReads) < maxReadAheads {
			f.nextReads = append(f.nextReads, node.LogRead{Log: selection.Log, From: selection.From, MaxBytes: read.grantedBytes})
		}
	}
	f.isFinal = f.isFinal || max(selection.From, log.FirstOffset) < result.EndOffset
	return hasBudget
}
