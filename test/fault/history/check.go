package history

import (
	"fmt"
	"math"
	"slices"
	"sort"
	"time"
)

// Kind classifies a violation. Its text names the promise or invariant that is broken.
type Kind string

// The kinds of violation that Check reports.
const (
	Lost         Kind = "lost (P1)"
	Misplaced    Kind = "misplaced (P1)"
	Duplicated   Kind = "duplicated (P1)"
	Corrupted    Kind = "corrupted (P1)"
	Reordered    Kind = "reordered (P2)"
	StaleRead    Kind = "stale read (P2)"
	DirtyRead    Kind = "dirty read (P2)"
	NoOutcome    Kind = "no outcome (P3)"
	RefusedWrite Kind = "stored although refused (I8)"
	WrongCursor  Kind = "wrong cursor (P2)"
)

const maxExamplesPerKind = 3

// Contents is the final state of one log.
type Contents struct {
	// FirstOffset is above 0 if retention has removed records, which then cannot be checked.
	FirstOffset uint64
	// IDs holds the result of IdentifyValue for each record from FirstOffset on.
	IDs []ID
	// gaps lists the records that do not follow their predecessor's offset.
	gaps []gapEnd
	// CreationOffset is 0, or where the first record of a log that has had none will be. Kafka clients get it as the end.
	CreationOffset uint64
	// Period selects the operations to which the promises apply. Others may have reached another log of the same name.
	Period Period
	// Recovery is the forced recovery that precedes Period, or nil.
	Recovery *Recovery
}

// Recovery is what a forced recovery promises about the records from before it.
type Recovery struct {
	// KeptIDs are records from offset 0 on that the recovery has reported as kept.
	KeptIDs []ID
	// Each acknowledged append from FormerStartTime on is in the log or in IsArchived.
	FormerStartTime time.Duration
	IsArchived      map[ID]bool
}

// isUnarchived reports whether the append id, which the log does not hold, must be in an archive and is not.
func (c Contents) isUnarchived(id ID, operation *Append) bool {
	if c.Recovery == nil || c.Recovery.IsArchived[id] {
		return false
	}
	return Period{StartTime: c.Recovery.FormerStartTime, EndTime: c.Period.EndTime}.containsAcknowledgement(operation)
}

// Period is a time in which a log was neither replaced under its name nor recovered by force. The zero value is the
// whole run. Otherwise the contents must have been read between EndTime, unless that is 0, and the next such change.
type Period struct{ StartTime, EndTime time.Duration }

func (p Period) containsCall(startTime, endTime time.Duration) bool {
	return startTime >= p.StartTime && (p.EndTime == 0 || endTime < p.EndTime)
}

func (p Period) containsAcknowledgement(operation *Append) bool {
	return operation.Outcome == Acknowledged && p.containsCall(operation.StartTime, operation.EndTime)
}

// gapEnd is the first record after a gap in the offsets.
type gapEnd struct {
	index  int
	offset uint64
}

// AddRecord appends a record whose offset is at least EndOffset.
func (c *Contents) AddRecord(offset uint64, id ID) {
	if offset != c.EndOffset() {
		c.gaps = append(c.gaps, gapEnd{index: len(c.IDs), offset: offset})
	}
	c.IDs = append(c.IDs, id)
}

// GetOffset returns the offset of IDs[index].
func (c Contents) GetOffset(index int) uint64 {
	for _, gap := range slices.Backward(c.gaps) {
		if gap.index <= index {
			return gap.offset + uint64(index-gap.index)
		}
	}
	return c.FirstOffset + uint64(index)
}

// EndOffset returns the offset after the last record.
func (c Contents) EndOffset() uint64 { return c.GetOffset(len(c.IDs)) }

// CountRecordsBelow returns the number of IDs whose offset is below offset.
func (c Contents) CountRecordsBelow(offset uint64) int {
	return sort.Search(len(c.IDs), func(index int) bool { return c.GetOffset(index) >= offset })
}

// FindID returns the ID of the record at offset, if there is one.
func (c Contents) FindID(offset uint64) (id ID, isFound bool) {
	if index := c.CountRecordsBelow(offset); index < len(c.IDs) && c.GetOffset(index) == offset {
		return c.IDs[index], true
	}
	return InvalidID, false
}

// isEnd reports whether the log can have ended at offset.
func (c Contents) isEnd(offset uint64) bool {
	_, isFound := c.FindID(offset - 1)
	return offset <= c.FirstOffset || offset == c.CreationOffset || isFound
}

// Verdict is the result of Check.
type Verdict struct {
	// AcknowledgedCount and ReadCount are the numbers of acknowledgements and reads that were checked.
	AcknowledgedCount, ReadCount int
	// Counts holds the number of violations of each kind, and Examples describes the first few.
	Counts   map[Kind]int
	Examples []string
}

// AddViolation counts a violation of kind, and describes it if it is among the first.
func (v *Verdict) AddViolation(kind Kind, format string, arguments ...any) {
	v.Counts[kind]++
	if v.Counts[kind] <= maxExamplesPerKind {
		v.Examples = append(v.Examples, string(kind)+": "+fmt.Sprintf(format, arguments...))
	}
}

type checker struct {
	Verdict
	writers []*Writer
	// isStored has one element for each append of each writer.
	isStored [][]bool
}

// Check compares the history with the final contents of logs, by log index. It ignores the operations on other
// logs. No call may be outstanding, and the contents must have been read after the last call returned.
func (h *History) Check(logs map[uint32]Contents) Verdict {
	c := checker{Verdict: Verdict{Counts: map[Kind]int{}}, writers: h.getWriters()}
	for _, writer := range c.writers {
		c.isStored = append(c.isStored, make([]bool, writer.count.Load()))
	}
	for log, contents := range logs {
		c.checkRecords(log, contents)
		c.checkReads(log, contents, h.reads[log])
		c.checkCursor(log, contents.Period, h.cursorCalls[log])
	}
	for writerIndex, writer := range c.writers {
		for number, isStored := range c.isStored[writerIndex] {
			operation := writer.getAppend(uint64(number))
			contents, isChecked := logs[operation.Log]
			switch {
			case !isChecked:
			case operation.Outcome == Pending:
				c.AddViolation(NoOutcome, "%+v", *operation)
			case contents.Period.containsAcknowledgement(operation) && operation.Offset >= contents.FirstOffset:
				c.AcknowledgedCount++
				if !isStored {
					c.AddViolation(Lost, "%+v, endOffset=%d", *operation, contents.EndOffset())
				}
			case !isStored && contents.isUnarchived(writer.getID(uint64(number)), operation):
				c.AddViolation(Lost, "%+v is neither in the recovered log nor in an archive", *operation)
			}
		}
	}
	return c.Verdict
}

// findAppend returns nil for InvalidID.
func (c *checker) findAppend(id ID) *Append {
	if id == InvalidID {
		return nil
	}
	writerIndex, number := id.split()
	return c.writers[writerIndex].getAppend(number)
}

// checkRecords checks that each record has exactly one append that allows it at its offset.
func (c *checker) checkRecords(log uint32, contents Contents) {
	if r := contents.Recovery; r != nil &&
		!slices.Equal(r.KeptIDs, contents.IDs[:min(len(contents.IDs), len(r.KeptIDs))]) {
		c.AddViolation(Lost, "log=%d lacks records below offset=%d of its recovery", log, len(r.KeptIDs))
	}
	var latestStartTime time.Duration
	nextNumbers := make([]uint64, len(c.writers))
	for index, id := range contents.IDs {
		offset := contents.GetOffset(index)
		operation := c.findAppend(id)
		if operation == nil {
			c.AddViolation(Corrupted, "log=%d offset=%d holds a value that no client sent", log, offset)
			continue
		}
		writerIndex, number := id.split()
		isAcknowledged := contents.Period.containsAcknowledgement(operation)
		isOrdered := c.writers[writerIndex].isOrdered &&
			contents.Period.containsCall(operation.StartTime, operation.EndTime)
		var kind Kind
		switch {
		case c.isStored[writerIndex][number]:
			kind = Duplicated
		case operation.Outcome == Busy || operation.Outcome == Shed || operation.Outcome == Refused:
			kind = RefusedWrite
		case operation.Log != log || (isAcknowledged && operation.Offset != offset):
			kind = Misplaced
		case isAcknowledged && operation.EndTime < latestStartTime, isOrdered && number < nextNumbers[writerIndex]:
			kind = Reordered
		}
		if kind != "" {
			c.AddViolation(kind, "log=%d offset=%d holds writer=%d number=%d %+v",
				log, offset, writerIndex, number, *operation)
		}
		c.isStored[writerIndex][number] = true
		nextNumbers[writerIndex] = max(nextNumbers[writerIndex], number+1)
		latestStartTime = max(latestStartTime, operation.StartTime)
	}
}

// checkReads checks that each read returned a prefix of the final contents that was current at some time
// during the call.
func (c *checker) checkReads(log uint32, contents Contents, reads []Read) {
	reads = slices.DeleteFunc(slices.Clone(reads), func(read Read) bool {
		return !contents.Period.containsCall(read.StartTime, read.EndTime)
	})
	if len(reads) == 0 {
		return
	}
	// knownTimes[i] is the earliest time at which a client knew that the log had more than i retained records.
	// sentTimes[i] is the earliest time at which clients had sent all of the first i retained records.
	length := len(contents.IDs)
	knownTimes := make([]time.Duration, length+1)
	sentTimes := make([]time.Duration, length+1)
	knownTimes[length] = math.MaxInt64
	for index, id := range contents.IDs {
		knownTimes[index], sentTimes[index+1] = math.MaxInt64, sentTimes[index]
		if operation := c.findAppend(id); operation != nil {
			sentTimes[index+1] = max(sentTimes[index], operation.StartTime)
			if contents.Period.containsAcknowledgement(operation) {
				knownTimes[index] = operation.EndTime
			}
		}
	}
	for _, read := range reads {
		if index := contents.CountRecordsBelow(read.EndOffset) - 1; index >= 0 && contents.isEnd(read.EndOffset) {
			knownTimes[index] = min(knownTimes[index], read.EndTime)
		}
	}
	for index := length - 1; index >= 0; index-- {
		knownTimes[index] = min(knownTimes[index], knownTimes[index+1])
	}
	for _, read := range reads {
		c.ReadCount++
		index := contents.CountRecordsBelow(read.EndOffset)
		switch {
		case !contents.isEnd(read.EndOffset) || sentTimes[index] > read.EndTime:
			c.AddViolation(DirtyRead, "log=%d: the read at %v returned endOffset=%d, which was not committed",
				log, read.StartTime, read.EndOffset)
		case !read.IsTail && knownTimes[index] < read.StartTime:
			c.AddViolation(StaleRead, "log=%d: the read at %v returned endOffset=%d, but a client knew of more at %v",
				log, read.StartTime, read.EndOffset, knownTimes[index])
		}
		for _, record := range read.Records {
			if id, isFound := contents.FindID(record.Offset); record.Offset >= contents.FirstOffset && (!isFound || id != record.ID) {
				c.AddViolation(DirtyRead, "log=%d: the read at %v returned %+v, which the log does not hold",
					log, read.StartTime, record)
			}
		}
	}
}
