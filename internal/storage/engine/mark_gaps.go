package engine

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/iosched"
	"github.com/saltmarsh/weir/internal/storage/store"
)

// MeasureMarkGap returns the boundaries that gap asks for. Their sizes count back from gap.End, so they never overstate what
// a trim keeps, even if gap.Start.Bytes is an estimate. It returns ErrNotApplied until gap.End is applied.
func (e *Engine) MeasureMarkGap(ctx context.Context, id ids.LogID, gap sequencer.MarkGap) (boundaries []sequencer.Boundary, err error) {
	gapRecordCount := gap.End.Offset - gap.Start.Offset
	meanRecordBytes := max((gap.End.Bytes-gap.Start.Bytes)/gapRecordCount, 1)
	err = e.readView(id, func(v *view) error {
		if v.extent.End.Offset < gap.End.Offset {
			return fmt.Errorf("%w: offset=%d appliedOffset=%d", ErrNotApplied, gap.End.Offset, v.extent.End.Offset)
		}
		// Frames can only be read forwards, so the scan begins at an estimate, and again if that was too late.
		for recordCount := (gap.KeptBytes+gap.SpacingBytes)/meanRecordBytes + 1; ; recordCount *= 2 {
			boundaries, err = e.scanBoundaries(ctx, v, gap.End.Offset-min(recordCount, gapRecordCount), gap)
			if err != nil || recordCount >= gapRecordCount || gap.End.Bytes-boundaries[0].Bytes >= gap.KeptBytes {
				return err
			}
		}
	})
	return slices.DeleteFunc(boundaries, func(b sequencer.Boundary) bool { return b.Offset <= gap.Start.Offset }), err
}

// scanBoundaries returns at least one boundary of gap from the append that holds fromOffset on. Only the first can be
// gap.KeptBytes or more before gap.End.
func (e *Engine) scanBoundaries(
	ctx context.Context, v *view, fromOffset uint64, gap sequencer.MarkGap,
) (boundaries []sequencer.Boundary, err error) {
	// Until the scan ends, sizes count from its start.
	var scannedBytes uint64
	addAppend := func(offset uint64, recordBytes int) {
		if offset >= gap.End.Offset {
			return
		}
		if len(boundaries) == 0 || scannedBytes-boundaries[len(boundaries)-1].Bytes >= gap.SpacingBytes {
			boundaries = append(boundaries, sequencer.Boundary{Offset: offset, Bytes: scannedBytes})
		}
		scannedBytes += uint64(recordBytes)
		for len(boundaries) > 1 && scannedBytes-boundaries[1].Bytes >= gap.KeptBytes {
			boundaries = boundaries[1:]
		}
	}
	var from store.Position
	from, err = v.store.SeekOffsetInClass(ctx, iosched.Maintenance, fromOffset, v.extent.End)
	buffer := make([]byte, verifyBufferBytes)
	for err == nil && from.Offset < gap.End.Offset {
		err = e.options.Scheduler.Run(ctx, iosched.Maintenance, verifyBufferBytes, func() (err error) {
			from, err = v.store.VisitRecordSizes(from, v.extent.End, buffer, addAppend)
			return err
		})
		err = errors.Join(err, ctx.Err())
	}
	if err != nil {
		return nil, err
	}
	for index := range boundaries {
		boundaries[index].Bytes = gap.End.Bytes - min(scannedBytes-boundaries[index].Bytes, gap.End.Bytes)
	}
	return boundaries, nil
}
