package history

import (
	"math"
	"slices"
	"time"
)

// CursorCallKind says what a call did to a cursor.
type CursorCallKind uint8

const (
	// CursorSet is an acknowledged update. No earlier update may take effect after it.
	CursorSet CursorCallKind = iota
	// CursorMaybeSet is an update that timed out.
	CursorMaybeSet
	// CursorMaybeSetLater is an update without a fencing token that timed out. It may take effect after later ones.
	CursorMaybeSetLater
	// CursorRead is a successful read.
	CursorRead
)

// AbsentCursor is the offset of a cursor that does not exist.
const AbsentCursor = math.MaxUint64

// CursorCall is one call on the cursor of a log.
type CursorCall struct {
	Kind               CursorCallKind
	StartTime, EndTime time.Duration
	Offset             uint64
}

// AddCursorCall records call. A log has one cursor, whose calls must not overlap.
func (h *History) AddCursorCall(log uint32, call CursorCall) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.cursorCalls == nil {
		h.cursorCalls = map[uint32][]CursorCall{}
	}
	h.cursorCalls[log] = append(h.cursorCalls[log], call)
}

// checkCursor checks that each read returns the last known offset, or that of an update that timed out since the last
// acknowledged one.
func (c *checker) checkCursor(log uint32, period Period, calls []CursorCall) {
	// known is nil until an update within period is acknowledged.
	var known *CursorCall
	var pendingOffsets, unfencedOffsets []uint64
	for _, call := range calls {
		switch {
		case !period.containsCall(call.StartTime, call.EndTime):
		case call.Kind == CursorSet:
			known = &call
			pendingOffsets = nil
		case call.Kind == CursorMaybeSet:
			pendingOffsets = append(pendingOffsets, call.Offset)
		case call.Kind == CursorMaybeSetLater:
			unfencedOffsets = append(unfencedOffsets, call.Offset)
		case known != nil:
			c.ReadCount++
			if call.Offset != known.Offset && !slices.Contains(pendingOffsets, call.Offset) && !slices.Contains(unfencedOffsets, call.Offset) {
				c.AddViolation(WrongCursor,
					"log=%d: the read at %v returned offset=%d, but it was %d at %v; pendingOffsets=%v",
					log, call.StartTime, call.Offset, known.Offset, known.EndTime, pendingOffsets)
			}
			known = &call
		}
	}
}
