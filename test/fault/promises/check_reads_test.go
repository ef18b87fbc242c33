package promises

import (
	"slices"
	"time"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

func (c *checker) checkReads() {
	// removedEnds has the highest first offset that each log has reported.
	removedEnds := make([]uint64, len(c.logs))
	for _, read := range c.reads {
		removedEnds[read.log.index] = max(removedEnds[read.log.index], read.firstOffset)
	}
	for _, read := range c.reads {
		// An offset of a predecessor gets NOT_FOUND at any time.
		if !read.log.isRecreated || read.failure == nil || read.from == 0 {
			c.checkExistence(read.call)
		}
		if read.failure != nil {
			c.checkReadFailure(read)
			continue
		}
		c.countCheck(string(read.kind)+" reads", read.call, 1)
		c.countCheck("received records", read.call, len(read.records))
		switch read.kind {
		case pageRead, tailRead:
			c.checkSequence(read, read.from)
		case seekRead:
			c.checkSeek(read)
		case kafkaSeekRead:
			c.checkKafkaSeek(read)
		case lookupRead:
			c.checkLookup(read, removedEnds[read.log.index])
		}
		c.checkRemoval(read.call, read.firstOffset, read.endOffset)
	}
}

// checkReadFailure checks a refusal of an offset, which is always one that a client has seen, or the end of such a record.
func (c *checker) checkReadFailure(read readCall) {
	switch read.failure.Code {
	case weirv1.ErrorCode_ERROR_CODE_OFFSET_OUT_OF_RANGE:
		if c.isLostBefore(read.call, read.from-1) {
			c.countCheck("refused offsets of lost records", read.call, 1)
		} else if read.from < read.failure.FirstOffset {
			c.checkRemoval(read.call, read.failure.FirstOffset, read.failure.NextOffset)
		} else {
			c.AddViolation(falseError, "from=%d is in range: %s", read.from, read.describe())
		}
	case weirv1.ErrorCode_ERROR_CODE_INVALID, weirv1.ErrorCode_ERROR_CODE_UNAUTHENTICATED, weirv1.ErrorCode_ERROR_CODE_PERMISSION_DENIED:
		c.AddViolation(falseError, "a valid read: %s", read.describe())
	}
}

// checkSequence checks that read has the records from position on, with no omission.
func (c *checker) checkSequence(read readCall, position uint64) {
	if position == 0 && !read.log.keepsAllRecords() {
		if len(read.records) == 0 {
			return
		}
		position = read.records[0].offset
	}
	if len(read.records) == 0 && position != read.endOffset {
		c.AddViolation(skippedRecord, "no record at offset=%d, endOffset=%d: %s", position, read.endOffset, read.describe())
	}
	for _, record := range read.records {
		if !c.isNextOffset(read.call, position, record.offset) {
			c.AddViolation(skippedRecord, "offset=%d in place of %d: %s %s", record.offset, position, read.kind, read.describe())
			return
		}
		position = record.offset + 1
	}
}

// findPredecessor returns the record before offset as the call checked sees the log, or nil if none is known.
func (c *checker) findPredecessor(checked call, offset uint64) *fact {
	if c.isAfterRestore(checked) {
		if restoredEnd := c.restore.nextOffsets[checked.log.index]; c.isNextOffset(checked, restoredEnd, offset) {
			offset = restoredEnd
		}
	}
	return c.facts[checked.log.index].byOffset[offset-1]
}

func (c *checker) checkSeek(read readCall) {
	position := read.endOffset
	if len(read.records) > 0 {
		position = read.records[0].offset
		c.checkSequence(read, position)
	}
	predecessor := c.findPredecessor(read.call, position)
	if (len(read.records) > 0 && read.records[0].timestampNanos < read.seekTime) ||
		(predecessor != nil && predecessor.offset >= read.firstOffset && predecessor.timestampNanos >= read.seekTime) {
		c.AddViolation(wrongSeek, "seekTime=%d gave offset=%d after %+v: %s", read.seekTime, position, predecessor, read.describe())
	}
}

// checkKafkaSeek checks a search for the time of a record that was read before, in a log that keeps all records.
func (c *checker) checkKafkaSeek(read readCall) {
	facts := c.facts[read.log.index]
	index := slices.IndexFunc(facts.offsets, func(offset uint64) bool {
		return facts.byOffset[offset].eventMillis >= read.seekTime && !c.isLostBefore(read.call, offset)
	})
	if index < 0 {
		return
	}
	// A record that the cluster has lost may never have been read.
	found := facts.byOffset[read.endOffset]
	if expected := facts.offsets[index]; read.endOffset > expected || (read.endOffset < expected && found != nil && found.isRead) {
		c.AddViolation(wrongSeek, "seekTime=%d gave offset=%d in place of %d: %s", read.seekTime, int64(read.endOffset), expected, read.describe())
	}
}

// checkLookup checks that read has, newest first, every record of its key that was known before, down to its last one.
func (c *checker) checkLookup(read readCall, removedEnd uint64) {
	upperBound := read.from
	facts := c.facts[read.log.index]
	offsets := facts.offsetsByKey[read.key]
	requireNoneFrom := func(lowerBound uint64) {
		index, _ := slices.BinarySearch(offsets, max(lowerBound, removedEnd))
		for ; index < len(offsets) && offsets[index] < upperBound && !read.log.isRecreated; index++ {
			offset := offsets[index]
			if facts.byOffset[offset].knownTime < read.startTime && !c.isLostBefore(read.call, offset) {
				c.AddViolation(wrongLookup, "key=%s before=%d omits offset=%d: %s", read.key, read.from, offset, read.describe())
				return
			}
		}
	}
	for _, record := range read.records {
		if record.offset >= upperBound || computeRecordKey(record.id) != read.key {
			c.AddViolation(wrongLookup, "key=%s before=%d gave %+v: %s", read.key, upperBound, record, read.describe())
			return
		}
		requireNoneFrom(record.offset + 1)
		upperBound = record.offset
	}
	if len(read.records) == 0 {
		requireNoneFrom(0)
	}
}

// checkRemoval checks that the record before firstOffset was beyond a retention limit of a log that ended at endOffset.
func (c *checker) checkRemoval(checked call, firstOffset, endOffset uint64) {
	log := checked.log
	if firstOffset == 0 || log.isRecreated {
		return
	}
	c.countCheck("removals", checked, 1)
	isAllowed := false
	if limitMillis := log.settings.GetRetentionMs(); limitMillis > 0 {
		removed := c.findPredecessor(checked, firstOffset)
		isAllowed = removed == nil || checked.endTime-c.getSendTime(removed) >= time.Duration(limitMillis)*time.Millisecond
	}
	if limitBytes := log.settings.GetRetentionBytes(); limitBytes > 0 {
		// The last removed batch counts too.
		isAllowed = (endOffset-firstOffset+maxBatchRecordCount)*maxStoredRecordBytes >= limitBytes
	}
	if !isAllowed {
		c.AddViolation(earlyRemoval, "firstOffset=%d endOffset=%d: %s", firstOffset, endOffset, checked.describe())
	}
}
