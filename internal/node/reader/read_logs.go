package reader

import (
	"context"

	"github.com/saltmarsh/weir/internal/node/shard"
)

// storedRecordBytes is about the memory of a record.Stored.
const storedRecordBytes = 104

// ReadLogs reads committed records from logs that this node leads, with one task per shard instead of one per log. It
// calls visit for each of reads, in order. Once the records take about maxBytes of memory, the remaining results have
// only offsets. It is not linearizable.
func (reader *Reader) ReadLogs(
	ctx context.Context, reads []shard.LogRead, maxBytes int, visit func(index int, result ReadResult, err error),
) {
	views, errs := reader.config.Replicas.CaptureViews(reads, maxBytes)
	for index := range reads {
		var result ReadResult
		err := errs[index]
		if err == nil {
			result, err = reader.readFromView(ctx, &views[index], reads[index].From,
				min(reads[index].MaxBytes, maxBytes))
		}
		for recordIndex := range result.Records {
			maxBytes -= max(result.Records[recordIndex].EncodedSize(), storedRecordBytes)
		}
		visit(index, result, err)
	}
}

func (reader *Reader) readFromView(
	ctx context.Context, view *shard.LogView, from uint64, maxBytes int,
) (ReadResult, error) {
	if from <= view.NextOffset {
		if err := reader.checkStart(view, from); err != nil {
			return ReadResult{}, err
		}
	}
	result := ReadResult{NextOffset: from, EndOffset: view.NextOffset, FirstOffset: view.FirstOffset}
	if from >= view.NextOffset || maxBytes <= 0 {
		return result, nil
	}
	maxBytes = min(maxBytes, maxReadBytes)
	request := ReadRequest{Log: view.Log, From: new(from), Limit: maxBytes/storedRecordBytes + 1, MaxBytes: maxBytes}
	if err := reader.collectRecords(ctx, view, &request, &result); err != nil {
		if isViewOutdated(err) {
			return reader.Read(ctx, request)
		}
		return ReadResult{}, shard.ConvertReadError(err)
	}
	return result, nil
}
