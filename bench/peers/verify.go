package main

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"sync/atomic"
)

// verifyLogs reads every log. It fails unless each acknowledged append is stored intact at its acknowledged
// offset, and each record that it reads is the only copy of an append to that log.
func (l *load) verifyLogs(ctx context.Context) (recordCount int64, err error) {
	// An overloaded system may acknowledge while it is being read, so the expected set is fixed first.
	var acknowledged []appendID
	endOffsets := make([]uint64, l.logCount)
	for stepIndex := range l.steps {
		s := l.steps[stepIndex].Load()
		for number := 0; s != nil && number < len(s.outcomes); number++ {
			if endOffset := s.outcomes[number].endOffset.Load(); endOffset > 0 {
				id := newAppendID(stepIndex, number)
				logIndex := l.workload.selectLog(id)
				acknowledged, endOffsets[logIndex] = append(acknowledged, id), max(endOffsets[logIndex], endOffset)
			}
		}
	}
	var totalCount atomic.Int64
	err = forEachLog(ctx, l.logCount, 32, func(ctx context.Context, logIndex int) error {
		offset, err := l.verifyLog(ctx, logIndex, endOffsets[logIndex])
		if err != nil {
			return fmt.Errorf("log %d, offset %d: %w", logIndex, offset, err)
		}
		totalCount.Add(int64(offset))
		return nil
	})
	if err != nil {
		return 0, err
	}
	for _, id := range acknowledged {
		if _, result := l.findOutcome(id); result.copyCount.Load() == 0 {
			return 0, fmt.Errorf("acknowledged append %#x is lost", id)
		}
	}
	return totalCount.Load(), nil
}

// verifyLog returns the offset that it reached. It waits for a replica that ends before endOffset.
func (l *load) verifyLog(ctx context.Context, logIndex int, endOffset uint64) (offset uint64, err error) {
	expectedValue := make([]byte, l.recordBytes)
	for {
		var values [][]byte
		err := retryUntilSuccess(ctx, func() (err error) {
			if values, err = l.cluster.readPage(ctx, logIndex, offset); err == nil && len(values) == 0 && offset < endOffset {
				err = fmt.Errorf("the log ends before acknowledged offset %d", endOffset-1)
			}
			return err
		})
		if err != nil || len(values) == 0 {
			return offset, err
		}
		for _, value := range values {
			if err := l.verifyRecord(logIndex, offset, value, expectedValue); err != nil {
				return offset, err
			}
			offset++
		}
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
