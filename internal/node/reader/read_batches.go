package reader

import (
	"context"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"

	"github.com/saltmarsh/weir/internal/node/shard"
	"github.com/saltmarsh/weir/internal/record"
	"github.com/saltmarsh/weir/internal/storage/store"
)

// storedRecordBytes is about the memory of a record.Stored.
const storedRecordBytes = 104

// BatchVisitor takes the next batch of a read, which is valid only during the call. The first may begin before the read does.
// It returns false unless it has taken all records and needs more.
type BatchVisitor func(*record.Batch) bool

// ReadBatches visits about maxBytes of the committed appends of a view from shard.Set.CaptureViews, from offset from on and as they are
// stored. Only the result's FirstOffset and EndOffset are set. An error means that visit was not called. It is not linearizable.
func (reader *Reader) ReadBatches(
	ctx context.Context, view *shard.LogView, from uint64, maxBytes int, visit BatchVisitor,
) (ReadResult, error) {
	if from <= view.NextOffset {
		if err := reader.checkStart(view, from); err != nil {
			return ReadResult{}, err
		}
	}
	result := ReadResult{EndOffset: view.NextOffset, FirstOffset: view.FirstOffset}
	if from >= view.NextOffset || maxBytes <= 0 {
		return result, nil
	}
	maxBytes = min(maxBytes, maxReadBytes)
	nextOffset := from
	visitNext := func(batch *record.Batch) bool {
		if batch.EndOffset() <= nextOffset {
			return true // The store repeats a read whose files were replaced.
		} else if batch.Offset >= view.NextOffset {
			return false
		}
		nextOffset = batch.EndOffset()
		return visit(batch)
	}
	var err error
	if from < view.AppliedOffset {
		err = reader.readDisk(ctx, maxBytes, func() error {
			buffer := weirv1.BufferPool.Get(store.ComputeBufferBytes(maxBytes))
			defer weirv1.BufferPool.Put(buffer)
			return reader.config.Store.VisitBatches(view.Log, from, *buffer, visitNext)
		})
	} else {
		err = reader.visitTail(ctx, view, visitNext)
	}
	if err == nil || nextOffset > from {
		return result, nil
	}
	return reader.readSingleRecords(ctx, ReadRequest{Log: view.Log, From: &from, Limit: maxBytes/storedRecordBytes + 1, MaxBytes: maxBytes}, visit)
}

func (reader *Reader) visitTail(ctx context.Context, view *shard.LogView, visit BatchVisitor) error {
	for index := range view.Tail {
		batch, err := reader.takeBatch(ctx, view.Log, view.Tail[index:])
		if err != nil || !visit(&batch) {
			return err
		}
	}
	return nil
}

// readSingleRecords is ReadBatches by way of Read, which renews an outdated view and asks other replicas for what is missing or damaged.
func (reader *Reader) readSingleRecords(ctx context.Context, request ReadRequest, visit BatchVisitor) (ReadResult, error) {
	result, err := reader.Read(ctx, request)
	if err != nil {
		return ReadResult{}, err
	}
	batch := record.Batch{RecordCount: 1}
	for _, stored := range result.Records {
		batch.Offset = stored.Offset
		batch.Timestamp = stored.Timestamp
		batch.Body = record.Append(batch.Body[:0], stored.Record)
		if !visit(&batch) {
			break
		}
	}
	return ReadResult{EndOffset: result.EndOffset, FirstOffset: result.FirstOffset}, nil
}
