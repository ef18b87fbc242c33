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
	switch {
	case err == nil:
		h[number] = flagAcknowledged | offset&offsetMask
	case errors.Is(err, client.ErrTimeout):
		h[number] = 0
	default:
		h[number] = flagRefused
	}
}

// runOutcomes is what the verifier needs to know about one run's appends.
type runOutcomes struct {
	workload workload
	history  history
}

// generatorID identifies a goroutine that submitted appends in order, and the appender that it gave them to.
type generatorID struct {
	runID, index uint64
	connection   int
}

// logVerifier checks the records of one log.
type logVerifier struct {
	run *run
	// runs is indexed by run ID. The records of other writers are ignored.
	runs           map[uint64]*runOutcomes
	generatorCount uint64
	logIndex       int
	result         Verification
	// firstOffset is the end of what retention removed before it was read.
	firstOffset uint64
	// nextNumbers holds the lowest number that may follow.
	nextNumbers                map[generatorID]uint64
	expectedKey, expectedValue []byte
}

func (r *run) collectOutcomes(ctx context.Context) (map[uint64]*runOutcomes, error) {
	if r.config.Shard.Count > 1 {
		return r.exchangeOutcomes(ctx)
	}
	return map[uint64]*runOutcomes{r.workload.runID: {workload: *r.workload, history: r.history}}, nil
}

func (r *run) verifyLogs(ctx context.Context) (*Verification, error) {
	runs, err := r.collectOutcomes(ctx)
	if err != nil {
		return nil, fmt.Errorf("verify: %w", err)
	}
	verifiers := make([]logVerifier, len(r.logs))
	err = r.forEachLog(ctx, verifyConcurrency, func(ctx context.Context, index int) error {
		if !r.config.Shard.containsLog(index) {
			return nil
		}
		verifiers[index] = logVerifier{run: r, runs: runs, generatorCount: r.countGenerators(), logIndex: index}
		return verifiers[index].readLog(ctx)
	})
	if err != nil {
		return nil, fmt.Errorf("verify: %w", err)
	}
	total := &Verification{}
	for index := range verifiers {
		total.add(verifiers[index].result)
	}
	for _, outcomes := range runs {
		total.add(outcomes.countAcknowledged(verifiers))
	}
	return total, nil
}

// countAcknowledged classifies the acknowledged appends, after verifiers have read their logs.
func (o *runOutcomes) countAcknowledged(verifiers []logVerifier) (total Verification) {
	for number, word := range o.history {
		switch {
		case word&flagAcknowledged == 0:
		case word&flagFound != 0:
			total.Checked++
		case word&offsetMask < verifiers[o.workload.selectLog(uint64(number))].firstOffset:
			total.Trimmed++
		default:
			total.Checked++
			total.Lost++
		}
	}
	return total
}

// readLog reads to the end that the log had at the first read, since other writers may still be active.
func (v *logVerifier) readLog(ctx context.Context) error {
	log := &v.run.logs[v.logIndex]
	v.nextNumbers = map[generatorID]uint64{}
	defer func() {
		v.expectedValue = nil
		v.nextNumbers = nil
	}()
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
	runID, number := parseIdentity(record.Value)
	outcomes := v.runs[runID]
	if outcomes == nil {
		return
	}
	workload := &outcomes.workload
	history := outcomes.history
	v.expectedValue = workload.buildValue(v.expectedValue, number)
	v.expectedKey = workload.appendKey(v.expectedKey[:0], number)
	if number >= uint64(len(history)) || workload.selectLog(number) != v.logIndex ||
		!bytes.Equal(record.Value, v.expectedValue) || !bytes.Equal(record.Key, v.expectedKey) {
		v.result.Misplaced++
		return
	}
	word := history[number]
	history[number] |= flagFound
	submitter := generatorID{runID: runID, index: number % v.generatorCount, connection: workload.selectConnection(number)}
	switch {
	case word&flagFound != 0:
		v.result.Duplicated++
	case word&flagRefused != 0,
		word&flagAcknowledged != 0 && word&offsetMask != record.Offset,
		number < v.nextNumbers[submitter] && !v.run.config.AllowReordering:
		v.result.Misplaced++
	default:
		v.nextNumbers[submitter] = number + 1
	}
}
