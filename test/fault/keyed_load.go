package fault

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/test/fault/history"
)

const (
	keyedClientCount = 3
	// keyedRetryLimit ends an append's retries well inside the default idempotency window.
	keyedRetryLimit = 20 * time.Second
	// maxRepeatDelay bounds the random delay before an acknowledged append is sent again.
	maxRepeatDelay = 4 * time.Second
)

// KeyedLoad models an application that retries by itself. It sends each append with an idempotency key through
// one client after another until one is acknowledged, and then once more.
type KeyedLoad struct {
	*Load
	clients                                  []*client.Client
	retryCount, duplicateCount, changedCount atomic.Int64
}

// StartKeyedLoad starts rate appends per second on logs. The history check finds a key that is stored twice.
func (r *Run) StartKeyedLoad(logs []*Log, rate int) *KeyedLoad {
	load := &KeyedLoad{Load: r.NewLoad(LoadOptions{Logs: logs, Rate: rate, IsUnordered: true})}
	for range keyedClientCount {
		load.clients = append(load.clients, r.NewClient())
	}
	keyPrefix := fmt.Sprint(len(r.loads), "/")
	load.generators.Go(func() {
		load.generateOperations(rate, func(log *Log, dueTime time.Duration) {
			value := make([]byte, load.ValueBytes)
			operation := load.writer.AddAppend(log.Index, dueTime, r.Now(), value)
			batch := client.Batch{
				Records: []client.Record{{Value: value}}, IdempotencyKey: fmt.Sprint(keyPrefix, dueTime),
			}
			load.calls.Go(func() { load.appendWithRetries(log, batch, operation) })
		})
	})
	return load
}

func (l *KeyedLoad) appendWithRetries(log *Log, batch client.Batch, operation *history.Append) {
	r := l.run
	clientIndex := rand.IntN(keyedClientCount)
	sendAttempt := func(timeout time.Duration) (client.AppendResult, error) {
		ctx, cancel := context.WithTimeout(r.ctx, timeout)
		defer cancel()
		clientIndex = (clientIndex + 1) % keyedClientCount
		return l.clients[clientIndex].AppendBatch(ctx, log.Name, batch)
	}
	operation.Outcome = history.TimedOut
	// The first timeout is often shorter than a commit, so that two clients have the same key in flight.
	for timeout := rand.N(10 * time.Millisecond); ; timeout = Deadline {
		result, err := sendAttempt(timeout)
		operation.EndTime = r.Now()
		if err == nil {
			operation.Outcome = history.Acknowledged
			operation.Offset = result.Offset
			break
		}
		if ClassifyError(err) == history.Refused {
			l.firstRefusal.CompareAndSwap(nil, &err)
		}
		if r.ctx.Err() != nil || r.Now() > operation.StartTime+keyedRetryLimit {
			return
		}
		l.retryCount.Add(1)
		time.Sleep(rand.N(timeout/20 + 1))
	}
	l.acknowledgedCount.Add(1)
	time.Sleep(rand.N(maxRepeatDelay))
	switch result, err := sendAttempt(Deadline); {
	case ClassifyError(err) == history.Refused:
		l.firstRefusal.CompareAndSwap(nil, &err)
	case err != nil:
	case result.Duplicate && result.Offset == operation.Offset:
		l.duplicateCount.Add(1)
	default:
		l.changedCount.Add(1)
	}
}

// RequireOriginalOffsets checks the repeats of a load that has stopped.
func (l *KeyedLoad) RequireOriginalOffsets() {
	l.run.Require(l.changedCount.Load() == 0 && l.duplicateCount.Load() > 0, "a repeated key returns its original offset",
		"%d keys acknowledged, %d retries from another client, %d repeats with the original offset, %d with another",
		l.AcknowledgedCount(), l.retryCount.Load(), l.duplicateCount.Load(), l.changedCount.Load())
}
