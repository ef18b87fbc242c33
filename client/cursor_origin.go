package client

// This file tells to which log the offset of a SetCursor belongs. It may be that of any record that the application has
// received. A cursor's name stands for one consumer, so each name learns of a deletion or recovery separately.

import (
	"errors"
	"slices"

	"github.com/saltmarsh/weir/internal/ids"
)

// cursorHistory is what the consumer with one cursor name has learned.
type cursorHistory struct {
	// deletedTick is the firstTick of the latest log whose deletion a SetCursor has reported to it.
	deletedTick uint64
	// refusedOffset is the offset of that SetCursor until a later one succeeds, and otherwise 0.
	refusedOffset uint64
	// refusedOffsetTick is the tick at which refusedOffset was refused.
	refusedOffsetTick uint64
	// restartTick is the tick of its latest GetCursor that named no log.
	restartTick uint64
	// logID is the latest log that is known to have the cursor, or 0.
	logID uint64
	// storedOffset is the cursor's latest known offset, and storedTick the latest tick at which logID had the cursor.
	storedOffset, storedTick uint64
	// refusedReaderTick is the addedTick of the latest reader whose history a SetCursor has reported as void, at
	// refusalTick. It may be another consumer's reader, so it ends only for this name.
	refusedReaderTick, refusalTick uint64
	// replacedReaderTick becomes refusedReaderTick once a reader was added after refusalTick. The readers up to it are
	// no source of this name's offsets.
	replacedReaderTick uint64
	// reported is the latest generation that GetCursor or a refusal has reported to it.
	reported readHistory
}

// cursorOrigin is the log of the offset of one SetCursor.
type cursorOrigin struct {
	// logID is 0 for the log that has the name now.
	logID uint64
	// generation is the recovery generation of the offset if a reader, source, supplies that.
	generation *uint32
	source     *Reader
	// earliestGeneration is the earliest one from which the consumer may have the offset, or nil.
	earliestGeneration *uint32
	// isPosition means that a reader or a page of the log ended exactly at the offset.
	isPosition bool
}

// resolveCursorOrigin returns isAmbiguous if offset may belong to a deleted log that origin does not name. The caller
// must then report that deletion.
func (o *offsetOrigins) resolveCursorOrigin(name string, offset uint64) (origin cursorOrigin, isAmbiguous bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	history := o.getCursorHistory(name)
	candidates := o.listCandidateLogs(history, offset)
	if o.lastReaderTick > history.refusalTick {
		history.replacedReaderTick = history.refusedReaderTick
	}
	origin = o.selectCursorOrigin(history, candidates, offset)
	if origin.logID == 0 && o.getFirstTick(o.pageLogID) > history.deletedTick {
		origin.logID = o.pageLogID
	}
	// A consumer that has been told may still be storing the rest of its batch, until it calls GetCursor and reads.
	hasRestarted := history.refusedOffsetTick < history.restartTick && history.restartTick < o.lastReadTick
	if history.refusedOffset != 0 && history.refusedOffset != offset && len(candidates) == 0 && !hasRestarted {
		isAmbiguous = slices.ContainsFunc(o.ranges, func(log returnedRange) bool { return log.includesOffset(offset) })
	}
	originTick := o.getFirstTick(origin.logID)
	for _, other := range candidates {
		// Once every consumer of a log has been told, a position in another log is that of one that started again.
		isOther := func(source readHistory) bool { return source.logID == other.logID }
		if other.logID == origin.logID || (origin.isPosition && !o.hasConsumer(isOther)) {
			continue
		}
		isAmbiguous = true
		history.deletedTick = max(history.deletedTick, min(originTick, other.firstTick))
		if origin.source != nil && originTick < other.firstTick {
			o.recordRefusedReader(history, origin.source)
		}
	}
	if isAmbiguous {
		o.recordRefusedOffset(history, offset)
	}
	origin.earliestGeneration = o.findEarliestGeneration(history, origin, offset)
	return origin, isAmbiguous
}

// findEarliestGeneration applies the rules for the logs of a name to the generations of the log of origin.
func (o *offsetOrigins) findEarliestGeneration(history *cursorHistory, origin cursorOrigin, offset uint64) (earliest *uint32) {
	log := o.findRange(origin.logID)
	if log == nil {
		return nil
	}
	for _, returned := range log.generations {
		isReplaced := history.reported.logID == log.logID &&
			ids.CountRecoveries(returned.generation) < ids.CountRecoveries(history.reported.generation)
		isReturned := func(source readHistory) bool { return source == readHistory{log.logID, returned.generation} }
		if offset <= returned.maxOffset && !isReplaced && (!origin.isPosition || o.hasConsumer(isReturned)) {
			earliest = selectEarlierGeneration(earliest, &returned.generation)
		}
	}
	return earliest
}

// listCandidateLogs returns the logs from which the consumer with history may have offset, oldest first.
func (o *offsetOrigins) listCandidateLogs(history *cursorHistory, offset uint64) (candidates []returnedRange) {
	for _, log := range o.ranges {
		if !log.includesOffset(offset) || log.firstTick <= history.deletedTick {
			continue
		}
		candidates = slices.DeleteFunc(candidates, func(earlier returnedRange) bool {
			hasRestarted := earlier.lastTick <= history.restartTick && history.restartTick < log.lastTick
			hasStayed := earlier.logID == history.logID && history.restartTick <= history.storedTick
			return (hasRestarted && !hasStayed) || log.logID == history.logID
		})
		candidates = append(candidates, log)
	}
	return candidates
}

// selectCursorOrigin prefers the oldest of several readers, so that an ambiguous update is refused.
func (o *offsetOrigins) selectCursorOrigin(
	history *cursorHistory, candidates []returnedRange, offset uint64,
) (origin cursorOrigin) {
	for _, log := range candidates {
		if o.positions.containsEntry(func(entry returnedOffset) bool { return entry.offset == offset && entry.logID == log.logID }) {
			origin = cursorOrigin{logID: log.logID, isPosition: true}
		}
	}
	for _, reader := range o.readers {
		position := reader.position.Load()
		switch {
		case position == nil, reader.addedTick <= history.replacedReaderTick:
		case o.belongsToAnotherConsumer(history, candidates, reader, offset):
		case position.nextOffset != nil && *position.nextOffset == offset:
			return cursorOrigin{logID: position.logID, generation: position.generation, source: reader, isPosition: true}
		case origin.logID == 0 || (origin.source == nil && origin.logID == position.logID):
			origin.logID, origin.generation, origin.source = position.logID, position.generation, reader
		}
	}
	if origin.logID == 0 && len(candidates) > 0 {
		origin.logID = candidates[len(candidates)-1].logID
	}
	return origin
}

// belongsToAnotherConsumer reports whether reader, which has a position, is in a deleted log that the consumer with
// history has left. A GetCursor and a new reader do not prove that, because both may come from other goroutines.
func (o *offsetOrigins) belongsToAnotherConsumer(
	history *cursorHistory, candidates []returnedRange, reader *Reader, offset uint64,
) bool {
	log := o.findRange(reader.position.Load().logID)
	hasRestarted := reader.addedTick < history.restartTick && history.restartTick < o.lastReaderTick
	if log == nil || !hasRestarted || len(candidates) == 0 || candidates[0].firstTick <= log.firstTick {
		return false
	}
	isDeletionReported := log.firstTick <= history.deletedTick && history.refusedOffsetTick < history.restartTick
	hasCursorInLaterLog := o.getFirstTick(history.logID) > log.firstTick
	isBelowCursor := history.logID == log.logID && reader.addedTick <= history.storedTick && offset < history.storedOffset
	return !log.includesOffset(offset) || isDeletionReported || hasCursorInLaterLog || isBelowCursor
}

// hasConsumer reports whether a matching history has a reader or the holder of a position that has not been told of
// its end.
func (o *offsetOrigins) hasConsumer(isMatch func(readHistory) bool) bool {
	isHolder := func(entry returnedOffset) bool { return entry.holderCount > 0 && isMatch(entry.readHistory) }
	return o.positions.containsEntry(isHolder) || slices.ContainsFunc(o.readers, func(reader *Reader) bool {
		position := reader.position.Load()
		return position != nil && isMatch(position.getHistory()) && !reader.hasEnded.Load()
	})
}

// recordCursorGeneration notes that GetCursor reports a generation to the consumer of the cursor name.
func (o *offsetOrigins) recordCursorGeneration(name string, reported readHistory) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.getCursorHistory(name).reported = reported
}

// recordCursorLog notes that the log logID, which is 0 if unknown, has the cursor name at offset.
func (o *offsetOrigins) recordCursorLog(name string, logID, offset uint64) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	history := o.getCursorHistory(name)
	if logID != 0 {
		history.logID = logID
		history.storedTick = o.tick
	}
	history.storedOffset = offset
	history.refusedOffset = 0
}

// recordCursorRestart notes that the consumer of the cursor name has asked where to start.
func (o *offsetOrigins) recordCursorRestart(name string) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.tick++
	o.getCursorHistory(name).restartTick = o.tick
}

// recordCursorFailure notes whether err tells the consumer of the cursor name that origin was deleted or recovered.
func (o *offsetOrigins) recordCursorFailure(name string, offset uint64, origin cursorOrigin, err error) {
	if !voidsOffsets(err) {
		return
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	history := o.getCursorHistory(name)
	if origin.source != nil {
		o.recordRefusedReader(history, origin.source)
	}
	if failure, _ := errors.AsType[*Error](err); failure.RecoveryGeneration != 0 {
		history.reported = readHistory{origin.logID, failure.RecoveryGeneration}
		return
	}
	history.deletedTick = max(history.deletedTick, o.getFirstTick(origin.logID))
	o.recordRefusedOffset(history, offset)
}

func (o *offsetOrigins) recordRefusedOffset(history *cursorHistory, offset uint64) {
	history.refusedOffset = offset
	history.refusedOffsetTick = o.tick
}

func (o *offsetOrigins) recordRefusedReader(history *cursorHistory, reader *Reader) {
	history.refusedReaderTick = reader.addedTick
	history.refusalTick = o.tick
}

func (o *offsetOrigins) getCursorHistory(name string) *cursorHistory {
	if o.cursors == nil {
		o.cursors = map[string]*cursorHistory{}
	}
	if o.cursors[name] == nil {
		o.cursors[name] = &cursorHistory{}
	}
	return o.cursors[name]
}
