package loadgen

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/saltmarsh/weir/client"
)

const (
	verifyConcurrency = 16
	verifyPageRecords = 10_000
)

// history has one word per append: flags, and below them the acknowledged offset. An append without
// flagAcknowledged and flagRefused has an unknown outcome. Only the goroutine that checks an append's own
// log touches its word.
type history []uint64

const (
	flagAcknowledged = 1 << 63
	flagRefused      = 1 << 62
	flagFound        = 1 << 61
	offsetMask       = flagFound - 1
)

func (h history) recordOutcome(number, offset uint64, err error) {
	if err == nil {
		h[number] = flagAcknowledged | offset&offsetMask
	} else if !errors.Is(err, client.ErrTimeout) {
		h[number] = flagRefused
	}
}

// logVerifier checks the records of one log.
type logVerifier struct {
	run      *run
	logIndex int
	result   Verification
	// firstOffset is the end of what retention removed before it was read.
	firstOffset uint64
	// nextNumbers holds, for each generator, the lowest number that may follow.
	nextNumbers                []uint64
	expectedKey, expectedValue []byte
}

func (r *run) verifyLogs(ctx context.Context) (*Verification, error) {
	verifiers := make([]logVerifier, len(r.logs))
	err := r.forEachLog(ctx, verifyConcurrency, func(ctx context.Context, index int) error {
		verifiers[index] = logVerifier{run: r, logIndex: index, nextNumbers: make([]uint64, r.countGenerators())}
		return verifiers[index].readLog(ctx)
	})
	if err != nil {
		return nil, fmt.Errorf("verify: %w", err)
	}
	total := &Verification{}
	for index := range verifiers {
		total.add(verifiers[index].result)
	}
	for number, word := range r.history {
		switch {
		case word&flagAcknowledged == 0:
		case word&flagFound != 0:
			total.Checked++
		case word&offsetMask < verifiers[r.workload.selectLog(uint64(number))].firstOffset:
			total.Trimmed++
		default:
			total.Checked++
			total.Lost++
		}
	}
	return total, nil
}

// readLog reads to the end that the log had at the first read, since other writers may still be active.
func (v *logVerifier) readLog(ctx context.Context) error {
	log := &v.run.logs[v.logIndex]
	v.expectedValue = make([]byte, v.run.config.RecordBytes)
	defer func() { v.expectedValue = nil }()
	for offset, endOffset := log.startOffset, uint64(offsetMask); offset < endOffset; {
		page, err := v.run.config.Target.ReadPage(ctx, log.name, offset)
		if page.FirstOffset > offset {
			offset = page.FirstOffset
			v.firstOffset = offset
			continue
		}
		if err != nil || len(page.Records) == 0 {
			return err
		}
		for index := range page.Records {
			v.checkRecord(&page.Records[index])
		}
		offset = page.Records[len(page.Records)-1].Offset + 1
		endOffset = min(endOffset, page.EndOffset)
	}
	return nil
}

func (v *logVerifier) checkRecord(record *client.StoredRecord) {
	workload := v.run.workload
	history := v.run.history
	number, isOwn := workload.parseNumber(record.Value)
	if !isOwn {
		return
	}
	workload.fillValue(v.expectedValue, number)
	v.expectedKey = workload.appendKey(v.expectedKey[:0], number)
	if number >= uint64(len(history)) || workload.selectLog(number) != v.logIndex ||
		!bytes.Equal(record.Value, v.expectedValue) || !bytes.Equal(record.Key, v.expectedKey) {
		v.result.Misplaced++
		return
	}
	word := history[number]
	history[number] |= flagFound
	nextNumber := &v.nextNumbers[number%uint64(len(v.nextNumbers))]
	switch {
	case word&flagFound != 0:
		v.result.Duplicated++
	case word&flagRefused != 0,
		word&flagAcknowledged != 0 && word&offsetMask != record.Offset,
		number < *nextNumber && !v.run.config.AllowReordering:
		v.result.Misplaced++
	default:
		*nextNumber = number + 1
	}
}
