package main

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"sync/atomic"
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
	index, mask := int(offset/64), uint64(1)<<(offset%64)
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
	var readCount atomic.Int64
	firstOffsets := make([]uint64, l.logCount)
	err = forEachLog(ctx, l.logCount, 32, func(ctx context.Context, logIndex int) (err error) {
		if firstOffsets[logIndex], err = l.verifyLog(ctx, logIndex, offsets[logIndex].endOffset, &readCount); err != nil {
			return fmt.Errorf("log %d: %w", logIndex, err)
		}
		return nil
	})
	if err != nil {
		return result, err
	}
	for _, acknowledged := range acknowledgements {
		if _, outcome := l.findOutcome(acknowledged.id); outcome.copyCount.Load() == 0 {
			if outcome.endOffset.Load() > firstOffsets[acknowledged.logIndex] {
				return result, fmt.Errorf("acknowledged append %#x is lost", acknowledged.id)
			}
			result.RemovedCount++
		}
	}
	result.ReadCount, result.Duration = readCount.Load(), time.Since(startTime)
	return result, nil
}

// verifyLog returns the offset below which retention has removed records. It waits for a replica that ends
// before endOffset.
func (l *load) verifyLog(ctx context.Context, logIndex int, endOffset uint64, readCount *atomic.Int64) (firstOffset uint64, err error) {
	expectedValue := make([]byte, l.recordBytes)
	for offset := uint64(0); ; {
		var next page
		err := retryUntilSuccess(ctx, func() (err error) {
			if next, err = l.cluster.readPage(ctx, logIndex, offset); err == nil && len(next.records) == 0 && offset < endOffset {
				err = fmt.Errorf("the log ends before acknowledged offset %d", endOffset-1)
			}
			return err
		})
		if err != nil || len(next.records) == 0 {
			return firstOffset, err
		}
		for _, record := range next.records {
			if err := l.verifyRecord(logIndex, record.offset, record.value, expectedValue); err != nil {
				return 0, fmt.Errorf("offset %d: %w", record.offset, err)
			}
		}
		readCount.Add(int64(len(next.records)))
		firstOffset, offset = max(firstOffset, next.firstOffset), next.records[len(next.records)-1].offset+1
	}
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
