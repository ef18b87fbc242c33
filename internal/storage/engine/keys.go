package engine

import (
	"errors"
	"fmt"

	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/store"
)

// ScanKeys calls visit for the idempotency keys of the stored records in [start, end), newest first. It fails with ErrNotApplied
// unless all are applied, and with another error when it reaches a record that is damaged, trimmed or not local.
func (e *Engine) ScanKeys(id ids.LogID, start, end uint64, visit func(sequencer.Key) error) error {
	log, err := e.getLog(id)
	if err != nil {
		return err
	}
	// Unlike readView, this does not begin again after a trim.
	v := log.view.Load()
	var visitErr error
	if end > v.extent.End.Offset {
		return fmt.Errorf("%w: end=%d appliedOffset=%d", ErrNotApplied, end, v.extent.End.Offset)
	}
	var trimErr error
	if start < v.extent.Start.Offset {
		trimErr = fmt.Errorf("%w: start=%d firstStoredOffset=%d", store.ErrTrimmed, start, v.extent.Start.Offset)
		start = v.extent.Start.Offset
	}
	if start >= end {
		return trimErr
	}
	err = v.store.ScanAnnotations(start, v.extent.End, func(annotation []byte) bool {
		key, err := sequencer.DecodeKey(annotation)
		if err == nil && key.Offset < end {
			err = visit(key)
		}
		visitErr = err
		return err == nil
	})
	return errors.Join(err, visitErr, trimErr)
}
