package backup

// This file lets the survivor of a forced recovery fetch records that only tail objects have. A missing range is filled from its end, so
// without those records the segment objects before them would be lost too.

import (
	"context"
	"fmt"

	"github.com/saltmarsh/weir/internal/backup/bucket"
	"github.com/saltmarsh/weir/internal/backup/objectsource"
	"github.com/saltmarsh/weir/internal/ids"
)

// FillFromTails implements node.ObjectSource. It reads the directory of every tail object. The hash chain rejects another history.
func (t *Tiering) FillFromTails(ctx context.Context, log ids.LogID, fill func(context.Context) error) error {
	target, err := t.service.Load().getReadableBucket(ctx)
	if err != nil {
		return err
	}
	index, err := target.LoadIndex(ctx, func(other ids.LogID) bool { return other == log }, false)
	if err != nil {
		return err
	}
	err = fmt.Errorf("%w: no tail object has records of log_id=%d", bucket.ErrGap, log)
	for _, history := range index.ListTailHistories(log) {
		tails := index.ListTails(log, history)
		end := tails[len(tails)-1].End
		location := objectsource.Location{Bucket: target, Log: log, History: history, Tails: tails, EndByte: end.Byte, EndOffset: end.Offset}
		err = fill(objectsource.WithLocation(ctx, location))
		if err == nil {
			break
		}
	}
	return err
}
