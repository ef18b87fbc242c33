package main

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"time"
)

type verificationResult struct {
	// ReadCount counts the records that were read back, and RemovedCount the acknowledged appends that
	// retention had removed.
	ReadCount, RemovedCount int64
	Duration                time.Duration
}

// acknowledgedOffsets is the set of one log's offsets that an acknowledgement named.
type acknowledgedOffsets struct {
	words     []uint64
	endOffset uint64
}

// addOffset reports whether offset was absent.
func (a *acknowledgedOffsets) addOffset(offset uint64) bool {
	index := int(offset / 64)
	mask := uint64(1) << (offset % 64)
	a.words = append(a.words, make([]uint64, max(0, index+1-len(a.words)))...)
	isAbsent := a.words[index]&mask == 0
	a.words[index], a.endOffset = a.words[index]|mask, max(a.endOffset, offset+1)
	return isAbsent
}

// verifyLogs reads every log. It fails unless each acknowledged append has an offset of its own and is
// stored intact there or removed by retention, and each record that it reads is the only copy of an append
// to that log.
func (l *load) verifyLogs(ctx context.Context) (result verificationResult, err error) {
	startTime := time.Now()
	// An overloaded system may acknowledge while it is being read, so the expected set is fixed first.
	type acknowledgement struct {
		id       appendID
		logIndex int
	}
	var acknowledgements []acknowledgement
	offsets := make([]acknowledgedOffsets, l.logCount)
	for stepIndex, s := range l.listSteps() {
		for number := range s.countOffered() {
			if endOffset := s.outcomes[number].endOffset.Load(); endOffset > 0 {
				id := newAppendID(stepIndex, number)
				logIndex := l.workload.selectLog(id)
				if !offsets[logIndex].addOffset(endOffset - 1) {
					return result, fmt.Errorf("log %d acknowledged offset %d twice", logIndex, endOffset-1)
				}
				acknowledgements = append(acknowledgements, acknowledgement{id, logIndex})
			}
		}
	}
	firstOffsets := make([]uint64, l.logCount)
	ranges := splitIntoRanges(offsets)
	err = forEachIndex(ctx, len(ranges), 32, func(ctx context.Context, index int) error {
		if err := l.verifyRange(ctx, &ranges[index], offsets[ranges[index].logIndex].endOffset); err != nil {
			return fmt.Errorf("log %d: %w", ranges[index].logIndex, err)
		}
		return nil
	})
	if err != nil {
		return result, err
	}
	for _, verified := range ranges {
		firstOffsets[verified.logIndex] = max(firstOffsets[verified.logIndex], verified.firstOffset)
		result.ReadCount += verified.readCount
	}
	for _, acknowledged := range acknowledgements {
		if _, outcome := l.findOutcome(acknowledged.id); outcome.copyCount.Load() == 0 {
			if outcome.endOffset.Load() > firstOffsets[acknowledged.logIndex] {
				return result, fmt.Errorf("acknowledged append %#x is lost", acknowledged.id)
			}
			result.RemovedCount++
		}
	}
	result.Duration = time.Since(startTime)
	return result, nil
}

// offsetRange is a part of a log that one goroutine reads.
type offsetRange struct {
	logIndex               int
	startOffset, endOffset uint64
	// verifyRange sets firstOffset, below which retention has removed records, and readCount.
	firstOffset uint64
	readCount   int64
}

// splitIntoRanges divides a long log, between batches. The last range of a log has no end.
func splitIntoRanges(logs []acknowledgedOffsets) (ranges []offsetRange) {
	const maxRangeCount, minBatchCount = 16, 256
	for logIndex, log := range logs {
		length := max(log.endOffset/maxRangeCount/maxBatchRecords, minBatchCount) * maxBatchRecords
		for offset := uint64(0); offset == 0 || offset < log.endOffset; offset += length {
			ranges = append(ranges, offsetRange{logIndex: logIndex, startOffset: offset, endOffset: offset + length})
		}
		ranges[len(ranges)-1].endOffset = math.MaxUint64
	}
	return ranges
}

// verifyRange waits for a replica that ends before acknowledgedEnd.
func (l *load) verifyRange(ctx context.Context, r *offsetRange, acknowledgedEnd uint64) error {
	expectedValue := make([]byte, l.recordBytes)
	for offset := r.startOffset; offset < r.endOffset; {
		var next page
		err := retryUntilSuccess(ctx, func() (err error) {
			next, err = l.cluster.readPage(ctx, r.logIndex, offset)
			if err == nil && len(next.records) == 0 && offset < acknowledgedEnd {
				err = fmt.Errorf("the log ends before acknowledged offset %d", acknowledgedEnd-1)
			}
			return err
		})
		if err != nil || len(next.records) == 0 {
			return err
		}
		r.firstOffset = max(r.firstOffset, next.firstOffset)
		for _, record := range next.records {
			if record.offset >= r.endOffset {
				return nil
			}
			if err := l.verifyRecord(r.logIndex, record.offset, record.value, expectedValue); err != nil {
				return fmt.Errorf("offset %d: %w", record.offset, err)
			}
			r.readCount++
			offset = record.offset + 1
		}
	}
	return nil
}

// verifyRecord overwrites expectedValue.
func (l *load) verifyRecord(logIndex int, offset uint64, value, expectedValue []byte) error {
	if len(value) != l.recordBytes {
		return fmt.Errorf("the record has %d bytes, expected %d", len(value), l.recordBytes)
	}
	id := appendID(binary.LittleEndian.Uint64(value))
	l.workload.fillValue(expectedValue, id)
	_, result := l.findOutcome(id)
	switch {
	case result == nil || !bytes.Equal(value, expectedValue):
		return fmt.Errorf("append %#x is corrupt", id)
	case l.workload.selectLog(id) != logIndex:
		return fmt.Errorf("append %#x belongs to log %d", id, l.workload.selectLog(id))
	case result.copyCount.Add(1) > 1:
		return fmt.Errorf("append %#x is duplicated", id)
	}
	if endOffset := result.endOffset.Load(); endOffset != 0 && endOffset != offset+1 {
		return fmt.Errorf("append %#x was acknowledged at offset %d", id, endOffset-1)
	}
	return nil
}
