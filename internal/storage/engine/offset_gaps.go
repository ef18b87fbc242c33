package engine

import (
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/storage/store"
)

// findStoredGaps returns the gaps between the offsets of the frames in source.
func findStoredGaps(source *store.Store) (gaps sequencer.Gaps, err error) {
	err = source.VisitOffsetGaps(func(start, end uint64) { gaps = append(gaps, sequencer.Gap{Start: start, End: end}) })
	return gaps, err
}
