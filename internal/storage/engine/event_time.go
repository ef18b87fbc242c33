package engine

import (
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/record"
	"github.com/saltmarsh/weir/internal/storage/store"
)

// FindEventTime returns the first retained, applied record from offset from on whose record.Stored.EventTime is at least
// eventTime, or nil.
func (e *Engine) FindEventTime(id ids.LogID, eventTime int64, from uint64) (match *record.Stored, err error) {
	err = e.readView(id, func(v *view) error {
		end := v.extent.End
		offset, err := v.store.FindEventTime(eventTime, max(from, v.firstOffset), end)
		if err != nil || offset >= end.Offset {
			return err
		}
		records, err := v.store.Read(store.Query{From: offset, Until: offset + 1, MaxRecords: 1, MaxBytes: 1}, end)
		if err == nil {
			match = &records[0]
		}
		return err
	})
	return match, err
}
