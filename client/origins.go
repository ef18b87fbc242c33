package client

// This file tells to which log an offset from the application belongs. The API passes offsets as plain numbers, and a
// name can belong to a new log at any time, so the client remembers the offsets that it has returned.

import (
	"math"
	"slices"
	"sync"

	"github.com/saltmarsh/weir/internal/ids"
)

// maxReturnedRanges is the number of logs of one name that a client tells apart.
const maxReturnedRanges = 4

// returnedRange includes every offset that the application has received from one log.
type returnedRange struct {
	logID                uint64
	minOffset, maxOffset uint64
	// firstTick is the tick since which the log counts as later than the others, and lastTick that of its latest records.
	firstTick, lastTick uint64
	generations         []returnedGeneration
}

// returnedGeneration has the highest offset that the application has received in one recovery generation.
type returnedGeneration struct {
	generation uint32
	maxOffset  uint64
}

func (r returnedRange) findGeneration(generation uint32) int {
	return slices.IndexFunc(r.generations, func(other returnedGeneration) bool { return other.generation == generation })
}

func (r returnedRange) includesOffset(offset uint64) bool {
	return r.minOffset <= offset && offset <= r.maxOffset
}

// offsetOrigins holds the sources of the application's offsets for one log name.
type offsetOrigins struct {
	// positions has the ends of pages, the offsets of cursors and the positions of closed readers.
	positions returnedOffsets
	// lookupEnds has the last offset of each page of a key lookup.
	lookupEnds returnedOffsets

	mutex sync.Mutex
	// pageLogID is the ID of the log of the latest Read or removed reader, or 0.
	pageLogID uint64
	// tick is a logical clock that orders requests, responses and new readers.
	tick uint64
	// lastReadTick is the latest tick at which a read or stream began that has been answered.
	lastReadTick uint64
	// lastReaderTick is the addedTick of the latest reader.
	lastReaderTick uint64
	// ranges is ordered by firstTick.
	ranges []returnedRange
	// cursors is indexed by cursor name.
	cursors map[string]*cursorHistory
	// readers holds the open readers, oldest first.
	readers []*Reader
}

// addReader forgets the readers that have ended, since the application replaces them and need not close them first.
func (o *offsetOrigins) addReader(reader *Reader) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.readers = slices.DeleteFunc(o.readers, func(other *Reader) bool {
		hasEnded := other.hasEnded.Load()
		if hasEnded {
			o.recordRemovedReader(other)
		}
		return hasEnded
	})
	o.tick++
	reader.addedTick = o.tick
	o.lastReaderTick = o.tick
	o.readers = append(o.readers, reader)
}

func (o *offsetOrigins) removeReader(reader *Reader) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	index := slices.Index(o.readers, reader)
	if index < 0 {
		return
	}
	o.readers = slices.Delete(o.readers, index, index+1)
	o.recordRemovedReader(reader)
}

// recordRemovedReader keeps the log of reader, because the application may still store any offset that it returned.
func (o *offsetOrigins) recordRemovedReader(reader *Reader) {
	position := reader.position.Load()
	if position == nil {
		return
	}
	o.pageLogID = position.logID
	if position.nextOffset != nil && !reader.hasEnded.Load() {
		o.positions.add(*position.nextOffset, position.getHistory())
	}
}

// recordPage notes the result of a Read that has the recordCount records before nextOffset.
func (o *offsetOrigins) recordPage(history readHistory, nextOffset uint64, recordCount int) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.pageLogID = history.logID
	o.extendRange(history, nextOffset, recordCount)
	o.positions.add(nextOffset, history)
}

// beginRead returns the requestTick for recordLog.
func (o *offsetOrigins) beginRead() uint64 {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.tick++
	return o.tick
}

// recordLog notes that the log logID has answered a read or stream that began at requestTick. The first response of a
// deleted log can arrive after that of its successor, so it moves logID behind the logs that were known by then.
func (o *offsetOrigins) recordLog(logID, requestTick uint64) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.lastReadTick = max(o.lastReadTick, requestTick)
	answered := *o.ensureRange(logID)
	if last := o.ranges[len(o.ranges)-1]; last.logID == logID || last.firstTick > requestTick {
		return
	}
	o.tick++
	answered.firstTick = o.tick
	o.ranges = slices.DeleteFunc(o.ranges, func(log returnedRange) bool { return log.logID == logID })
	o.ranges = append(o.ranges, answered)
}

// recordOffsets notes that the application receives nextOffset and the recordCount records before it.
func (o *offsetOrigins) recordOffsets(history readHistory, nextOffset uint64, recordCount int) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.extendRange(history, nextOffset, recordCount)
}

func (o *offsetOrigins) extendRange(history readHistory, nextOffset uint64, recordCount int) {
	extended := o.ensureRange(history.logID)
	extended.minOffset = min(extended.minOffset, nextOffset-uint64(recordCount))
	extended.maxOffset = max(extended.maxOffset, nextOffset)
	index := extended.findGeneration(history.generation)
	if index < 0 {
		index = len(extended.generations)
		extended.generations = append(extended.generations, returnedGeneration{generation: history.generation})
	}
	extended.generations[index].maxOffset = max(extended.generations[index].maxOffset, nextOffset)
	if recordCount > 0 {
		o.tick++
		extended.lastTick = o.tick
	}
}

// ensureRange adds an empty range if logID has none.
func (o *offsetOrigins) ensureRange(logID uint64) *returnedRange {
	if existing := o.findRange(logID); existing != nil {
		return existing
	}
	if len(o.ranges) == maxReturnedRanges {
		// The next log is deleted too, so it can stand for the offsets of both.
		o.ranges[1].minOffset = min(o.ranges[0].minOffset, o.ranges[1].minOffset)
		o.ranges[1].maxOffset = max(o.ranges[0].maxOffset, o.ranges[1].maxOffset)
		o.ranges = slices.Delete(o.ranges, 0, 1)
	}
	o.tick++
	o.ranges = append(o.ranges, returnedRange{logID: logID, minOffset: math.MaxUint64, firstTick: o.tick, lastTick: o.tick})
	return &o.ranges[len(o.ranges)-1]
}

func (o *offsetOrigins) findRange(logID uint64) *returnedRange {
	for index := range o.ranges {
		if o.ranges[index].logID == logID {
			return &o.ranges[index]
		}
	}
	return nil
}

func (o *offsetOrigins) isBeyondEarlierGenerations(entry returnedOffset) bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	log := o.findRange(entry.logID)
	return log != nil && !slices.ContainsFunc(log.generations, func(other returnedGeneration) bool {
		isLater := ids.CountRecoveries(other.generation) > ids.CountRecoveries(entry.generation)
		return other.generation != entry.generation && !isLater && other.maxOffset >= entry.offset
	})
}

// getFirstTick returns 0 if logID has no range.
func (o *offsetOrigins) getFirstTick(logID uint64) uint64 {
	if found := o.findRange(logID); found != nil {
		return found.firstTick
	}
	return 0
}
