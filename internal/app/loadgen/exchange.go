package loadgen

// This file lets concurrent runs divide the verification, so that each record is read once and not once per run. After
// its load, each run sends every run the outcomes of its appends to the logs that the recipient verifies. The messages
// are records in a quiet log, so the runs need no connections to each other. A lost message fails the verification.

import (
	"bytes"
	"context"
	"encoding/gob"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/saltmarsh/weir/internal/sys/timer"
)

const (
	outcomeMessagePrefix = "weir bench outcomes 1\n"
	// outcomesPerMessage keeps a message within 256 KiB.
	outcomesPerMessage = 16_384
	// exchangeTimeout allows for another run's last append and its messages, each of which can take callTimeout.
	exchangeTimeout      = 2 * callTimeout
	exchangePollInterval = 100 * time.Millisecond
)

// outcomeMessage is a part of the sender's history.
type outcomeMessage struct {
	// Sender and Recipient are values of Config.Shard.Index.
	Sender, Recipient  int
	RunID, AppendCount uint64
	// Words[i] is the history's word for the append Numbers[i].
	Numbers, Words []uint64
	// TotalWordCount is the sum of len(Words) over all messages from Sender to Recipient.
	TotalWordCount int
}

// getExchangeLog returns the log that carries the messages for recipient.
func (r *run) getExchangeLog(recipient int) *logState {
	return &r.logs[len(r.logs)-1-recipient%len(r.logs)]
}

// exchangeOutcomes returns, by run ID, the outcomes of all runs' appends to the logs that this run verifies.
func (r *run) exchangeOutcomes(ctx context.Context) (map[uint64]*runOutcomes, error) {
	shard := r.config.Shard
	numbersByRecipient := make([][]uint64, shard.Count)
	for number, word := range r.history {
		if word != 0 {
			recipient := r.workload.selectLog(uint64(number)) % shard.Count
			numbersByRecipient[recipient] = append(numbersByRecipient[recipient], uint64(number))
		}
	}
	var senders errgroup.Group
	for recipient, numbers := range numbersByRecipient {
		senders.Go(func() error { return r.sendOutcomes(ctx, recipient, numbers) })
	}
	if err := senders.Wait(); err != nil {
		return nil, fmt.Errorf("send the outcomes to the other generators: %w", err)
	}
	return r.receiveOutcomes(ctx)
}

func (r *run) sendOutcomes(ctx context.Context, recipient int, numbers []uint64) error {
	for start := 0; start == 0 || start < len(numbers); start += outcomesPerMessage {
		message := outcomeMessage{
			Sender: r.config.Shard.Index, Recipient: recipient,
			RunID: r.workload.runID, AppendCount: uint64(len(r.history)),
			Numbers: numbers[start:min(start+outcomesPerMessage, len(numbers))], TotalWordCount: len(numbers),
		}
		for _, number := range message.Numbers {
			message.Words = append(message.Words, r.history[number])
		}
		value := bytes.NewBufferString(outcomeMessagePrefix)
		if err := gob.NewEncoder(value).Encode(&message); err != nil {
			return err
		}
		if err := appendValue(ctx, r.selectAppender(0), r.getExchangeLog(recipient).name, value.Bytes()); err != nil {
			return err
		}
	}
	return nil
}

// outcomeReceiver collects the messages for one run.
type outcomeReceiver struct {
	run  *run
	runs map[uint64]*runOutcomes
	// wordCounts has, by run ID, the number of distinct appends whose outcome has arrived.
	wordCounts      map[uint64]int
	completeSenders map[int]bool
}

func (r *run) receiveOutcomes(ctx context.Context) (map[uint64]*runOutcomes, error) {
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	receiver := outcomeReceiver{
		run: r, runs: map[uint64]*runOutcomes{}, wordCounts: map[uint64]int{}, completeSenders: map[int]bool{},
	}
	log := r.getExchangeLog(r.config.Shard.Index)
	for offset := log.startOffset; len(receiver.completeSenders) < r.config.Shard.Count; {
		page, err := r.config.Target.ReadPage(ctx, log.name, offset)
		if err == nil && len(page.Records) == 0 && !timer.Wait(ctx, exchangePollInterval) {
			err = ctx.Err()
		}
		if err != nil {
			return nil, fmt.Errorf("log %s has the outcomes of %d of %d generators: %w",
				log.name, len(receiver.completeSenders), r.config.Shard.Count, err)
		}
		offset = max(offset, page.FirstOffset)
		for _, record := range page.Records {
			if err := receiver.handleRecord(record.Value); err != nil {
				return nil, fmt.Errorf("log %s, offset %d: %w", log.name, record.Offset, err)
			}
			offset = record.Offset + 1
		}
	}
	return receiver.runs, nil
}

func (r *outcomeReceiver) handleRecord(value []byte) error {
	encoded, isMessage := bytes.CutPrefix(value, []byte(outcomeMessagePrefix))
	if !isMessage {
		return nil
	}
	var message outcomeMessage
	if err := gob.NewDecoder(bytes.NewReader(encoded)).Decode(&message); err != nil {
		return err
	}
	if message.Recipient != r.run.config.Shard.Index {
		return nil
	}
	if message.AppendCount != uint64(len(r.run.history)) {
		return fmt.Errorf("generator %d had %d appends and this one %d: all must offer the same load",
			message.Sender, message.AppendCount, len(r.run.history))
	}
	outcomes := r.runs[message.RunID]
	if outcomes == nil {
		outcomes = &runOutcomes{workload: *r.run.workload, history: make(history, message.AppendCount)}
		outcomes.workload.runID = message.RunID
		r.runs[message.RunID] = outcomes
	}
	for index, number := range message.Numbers {
		if number >= message.AppendCount || index >= len(message.Words) {
			return fmt.Errorf("the outcome of append %d of generator %d is corrupt", number, message.Sender)
		}
		if outcomes.history[number] == 0 {
			outcomes.history[number] = message.Words[index]
			r.wordCounts[message.RunID]++
		}
	}
	if r.wordCounts[message.RunID] == message.TotalWordCount {
		r.completeSenders[message.Sender] = true
	}
	return nil
}
