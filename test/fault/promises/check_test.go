package promises

// This file derives each log's contents from the transcript, and checks what concerns those contents alone.

import (
	"maps"
	"slices"
	"time"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/test/fault/history"
)

// The kinds of violation, beside those of package history.
const (
	reusedOffset    history.Kind = "two records at one offset"
	splitBatch      history.Kind = "batch not atomic"
	wrongTimestamp  history.Kind = "wrong timestamp"
	forgottenKey    history.Kind = "forgotten idempotency key"
	brokenCondition history.Kind = "broken condition"
	skippedRecord   history.Kind = "skipped record"
	wrongSeek       history.Kind = "wrong seek"
	wrongLookup     history.Kind = "wrong lookup"
	earlyRemoval    history.Kind = "early removal"
	falseError      history.Kind = "false error"
	servedDeleted   history.Kind = "deleted log served"
	wrongGroup      history.Kind = "wrong group offset"
	lostInRestore   history.Kind = "lost in the restore"
)

// minRestoreGap is well below the offsets that a restore skips.
const minRestoreGap = 10_000_000_000_000

// fact is what all calls together say about one offset.
type fact struct {
	observation
	// knownTime is the end of the first call that showed the record. isRead is false if only acknowledgements did.
	knownTime time.Duration
	isRead    bool
}

type logFacts struct {
	byOffset map[uint64]*fact
	// offsets is sorted, and so is each list of offsetsByKey.
	offsets      []uint64
	offsetsByKey map[string][]uint64
}

type checker struct {
	history.Verdict
	calls
	logs  []*logSpec
	facts []logFacts
	// batches has the batch of each record.
	batches map[history.ID]*batch
	// checkedCounts counts the answers of each kind and interface that were compared with an expectation.
	checkedCounts map[string]map[string]int
}

// checkCalls checks recorded against every rule but those of package history.
func checkCalls(logs []*logSpec, recorded calls) *checker {
	c := &checker{
		Verdict: history.Verdict{Counts: map[history.Kind]int{}}, calls: recorded, logs: logs, facts: make([]logFacts, len(logs)),
		batches: map[history.ID]*batch{}, checkedCounts: map[string]map[string]int{},
	}
	c.collectFacts()
	for _, log := range logs {
		c.checkContents(log)
	}
	c.checkAppends()
	c.checkReads()
	c.checkGroup()
	if c.restore != nil {
		c.checkRestore()
	}
	return c
}

func (c *checker) countCheck(name string, checked call, count int) {
	if c.checkedCounts[name] == nil {
		c.checkedCounts[name] = map[string]int{}
	}
	c.checkedCounts[name][checked.via] += count
}

func (c *checker) isAfterRestore(checked call) bool {
	return c.restore != nil && checked.startTime >= c.restore.endTime
}

// isSkippedByRestore reports whether only the lost cluster can have used offset.
func (c *checker) isSkippedByRestore(log *logSpec, offset uint64) bool {
	return c.restore != nil && offset >= c.restore.nextOffsets[log.index] && offset < c.restore.nextOffsets[log.index]+minRestoreGap
}

// isLostBefore reports whether a restore before the call checked has skipped offset.
func (c *checker) isLostBefore(checked call, offset uint64) bool {
	return c.isAfterRestore(checked) && c.isSkippedByRestore(checked.log, offset)
}

// isNextOffset reports whether the record at offset is the first from position on, for the call checked.
func (c *checker) isNextOffset(checked call, position, offset uint64) bool {
	facts := c.facts[checked.log.index]
	isNextKnown := func(lowerBound uint64) bool {
		index, _ := slices.BinarySearch(facts.offsets, lowerBound)
		return index < len(facts.offsets) && facts.offsets[index] == offset
	}
	if c.isAfterRestore(checked) && position == c.restore.nextOffsets[checked.log.index] {
		return isNextKnown(position + minRestoreGap)
	}
	if offset == position {
		return true
	}
	// An undelete skips as many offsets as a replica had uncommitted records.
	predecessor := facts.byOffset[position-1]
	return checked.log.isUndeleted && predecessor != nil && isNextKnown(position) && slices.ContainsFunc(c.absences, func(absent absence) bool {
		return absent.deletion.log == checked.log && c.getSendTime(predecessor) < absent.deletion.endTime &&
			facts.byOffset[offset].knownTime > absent.creation.startTime
	})
}

func (c *checker) getSendTime(record *fact) time.Duration {
	return c.batches[record.id].operations[0].StartTime
}

func (c *checker) collectFacts() {
	for index := range c.facts {
		c.facts[index] = logFacts{byOffset: map[uint64]*fact{}, offsetsByKey: map[string][]uint64{}}
	}
	for _, attempt := range c.appends {
		for index := range attempt.batch.operations {
			id := attempt.batch.firstID + history.ID(index)
			c.batches[id] = attempt.batch
			if attempt.failure == nil {
				c.addFact(attempt.call, observation{offset: attempt.offset + uint64(index), id: id}, false)
			}
		}
	}
	for _, read := range c.reads {
		for _, record := range read.records {
			c.addFact(read.call, record, true)
		}
	}
	for index := range c.facts {
		facts := &c.facts[index]
		facts.offsets = slices.Sorted(maps.Keys(facts.byOffset))
		for _, offset := range facts.offsets {
			key := computeRecordKey(facts.byOffset[offset].id)
			facts.offsetsByKey[key] = append(facts.offsetsByKey[key], offset)
		}
	}
}

func (c *checker) addFact(source call, record observation, isRead bool) {
	if record.id == history.InvalidID {
		c.AddViolation(history.Corrupted, "offset=%d differs from every record that was sent: %s", record.offset, source.describe())
		return
	}
	if c.isLostBefore(source, record.offset) {
		c.AddViolation(reusedOffset, "offset=%d belongs to the lost cluster: %s", record.offset, source.describe())
	}
	byOffset := c.facts[source.log.index].byOffset
	known := byOffset[record.offset]
	switch {
	case known == nil:
		byOffset[record.offset] = &fact{record, source.endTime, isRead}
		return
	case known.id != record.id:
		c.AddViolation(reusedOffset, "%+v, but earlier %+v: %s", record, *known, source.describe())
		return
	case !isRead:
	case known.isRead && known.eventMillis != record.eventMillis,
		known.timestampNanos != 0 && record.timestampNanos != 0 && known.timestampNanos != record.timestampNanos:
		c.AddViolation(wrongTimestamp, "%+v, but earlier %+v: %s", record, *known, source.describe())
	default:
		known.isRead = true
		known.eventMillis = record.eventMillis
		known.timestampNanos = max(known.timestampNanos, record.timestampNanos)
	}
	known.knownTime = min(known.knownTime, source.endTime)
}

// checkContents checks that timestamps never decrease, and that each batch is stored whole.
func (c *checker) checkContents(log *logSpec) {
	facts := c.facts[log.index]
	var latestNanos int64
	for _, offset := range facts.offsets {
		record := facts.byOffset[offset]
		if record.timestampNanos != 0 && !log.isRecreated && !c.isSkippedByRestore(log, offset) {
			if record.timestampNanos < latestNanos {
				c.AddViolation(wrongTimestamp, "log=%s: %+v follows timestampNanos=%d", log.name, *record, latestNanos)
			}
			latestNanos = record.timestampNanos
		}
		source := c.batches[record.id]
		if source == nil {
			continue // Package history reports a record without an outcome.
		}
		firstOffset := offset - uint64(record.id-source.firstID)
		for index := range uint64(len(source.operations)) {
			other := facts.byOffset[firstOffset+index]
			if (other != nil && other.id != source.firstID+history.ID(index)) ||
				c.isSkippedByRestore(log, firstOffset+index) != c.isSkippedByRestore(log, offset) {
				c.AddViolation(splitBatch, "log=%s: %+v lacks record %d of its batch", log.name, *record, index)
			}
		}
	}
}

// listContents returns, for package history, the records that clients have read of each log, since the last one that none has.
func (c *checker) listContents(period history.Period) map[uint32]history.Contents {
	logs := map[uint32]history.Contents{}
	for _, log := range c.logs {
		if log.isRecreated {
			continue
		}
		facts := c.facts[log.index]
		contents := history.Contents{Period: period}
		for _, offset := range facts.offsets {
			if !facts.byOffset[offset].isRead || c.isSkippedByRestore(log, offset) {
				continue
			}
			if log.hasRetention() && !c.isNextOffset(call{log: log, startTime: period.StartTime}, contents.EndOffset(), offset) {
				contents = history.Contents{Period: period, FirstOffset: offset}
			}
			contents.AddRecord(offset, facts.byOffset[offset].id)
		}
		logs[log.index] = contents
	}
	return logs
}

// checkExistence checks that a call gets NOT_FOUND only around a deletion, and succeeds at no time within one.
func (c *checker) checkExistence(checked call) {
	mayBeAbsent := false
	for _, absent := range c.absences {
		if absent.deletion.log != checked.log {
			continue
		}
		mayBeAbsent = mayBeAbsent || (checked.endTime >= absent.deletion.startTime && checked.startTime <= absent.creation.endTime)
		if checked.startTime > absent.deletion.endTime && checked.endTime < absent.creation.startTime {
			c.countCheck("calls on a deleted log", checked, 1)
			if checked.failure == nil {
				c.AddViolation(servedDeleted, "deleted at %v: %s", absent.deletion.endTime, checked.describe())
			}
		}
	}
	if checked.failure.GetCode() == weirv1.ErrorCode_ERROR_CODE_NOT_FOUND && !mayBeAbsent {
		c.AddViolation(falseError, "the log exists: %s", checked.describe())
	}
}

// checkGroup checks that a member continues at an offset that some member has committed, and not before an acknowledged commit.
func (c *checker) checkGroup() {
	for _, fetch := range c.groupCalls {
		if !fetch.isFetch {
			continue
		}
		c.countCheck("group assignments", fetch.call, 1)
		isCommitted := fetch.offset == 0
		for _, commit := range c.groupCalls {
			if commit.isFetch || commit.log != fetch.log {
				continue
			}
			// The end of the records before a gap is returned as the offset after it.
			isEqual := commit.offset == fetch.offset || c.isNextOffset(fetch.call, commit.offset, fetch.offset)
			isCommitted = isCommitted || (isEqual && commit.startTime < fetch.endTime)
			mayBeLost := c.isAfterRestore(fetch.call) && !c.isAfterRestore(commit.call) && commit.endTime > c.restore.uploadedTime
			if commit.failure == nil && commit.endTime < fetch.startTime && commit.offset > fetch.offset && !mayBeLost {
				c.AddViolation(wrongGroup, "offset=%d, but %d was committed at %v: %s", fetch.offset, commit.offset, commit.endTime, fetch.describe())
				isCommitted = true
				break
			}
		}
		if !isCommitted {
			c.AddViolation(wrongGroup, "no member has committed offset=%d: %s", fetch.offset, fetch.describe())
		}
	}
}

// checkRestore checks that the restore has all that the lost cluster had reported as uploaded, and only cursors that were set.
func (c *checker) checkRestore() {
	for _, log := range c.logs {
		if nextOffset, uploadedOffset := c.restore.nextOffsets[log.index], c.restore.uploadedOffsets[log.index]; nextOffset < uploadedOffset {
			c.AddViolation(lostInRestore, "log=%s: nextOffset=%d, uploadedOffset=%d", log.name, nextOffset, uploadedOffset)
		}
		// possibleOffsets is nil until an update is acknowledged that the backup must have.
		var possibleOffsets []uint64
		for _, cursor := range c.cursors {
			switch {
			case cursor.log != log || log.isRecreated:
			case cursor.kind == history.CursorSet && cursor.endTime < c.restore.uploadedTime:
				possibleOffsets = []uint64{cursor.offset}
			case possibleOffsets == nil:
			case cursor.kind != history.CursorRead || !c.isAfterRestore(cursor.call):
				possibleOffsets = append(possibleOffsets, cursor.offset)
			case !slices.Contains(possibleOffsets, cursor.offset):
				c.AddViolation(lostInRestore, "the cursor has offset=%d: %s", cursor.offset, cursor.describe())
			default:
				c.countCheck("cursor reads after the restore", cursor.call, 1)
			}
		}
	}
}

// measureRestoreLoss returns how long before the cluster's loss the oldest record that the restore lacks was known.
func (c *checker) measureRestoreLoss() (loss time.Duration, recordCount int) {
	for _, log := range c.logs {
		for offset, record := range c.facts[log.index].byOffset {
			if c.isSkippedByRestore(log, offset) {
				loss = max(loss, c.restore.lossTime-record.knownTime)
				recordCount++
			}
		}
	}
	return loss, recordCount
}
