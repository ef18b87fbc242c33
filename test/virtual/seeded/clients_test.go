package seeded

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/internal/sys/timer"
	"github.com/saltmarsh/weir/test/fault/history"
)

const (
	// These are the mean pauses between the calls of one goroutine.
	appendInterval = 100 * time.Millisecond
	readInterval   = 150 * time.Millisecond
	cursorInterval = 150 * time.Millisecond
	lookupInterval = 300 * time.Millisecond

	maxBurstLength = 3
	valueBytes     = 100
	requestTimeout = time.Second
	cursorName     = "consumer"
)

// clientHosts has one host for the Go client that consumes each log.
var clientHosts = []string{"client-0", "client-1"}

// startClients starts the workload. stopClients returns when no call is outstanding.
func (s *scenario) startClients(seed uint64) (stopClients func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var calls sync.WaitGroup
	repeatCall := func(meanInterval time.Duration, call func(*rand.Rand)) {
		random := rand.New(rand.NewPCG(s.random.Uint64(), 0))
		calls.Go(func() {
			for timer.Wait(ctx, drawDuration(random, time.Millisecond, 2*meanInterval)) {
				call(random)
			}
		})
	}
	s.startManyPublishers(ctx, seed, &calls)
	for index, host := range clientHosts {
		goClient := s.NewClient(host, client.WithRequestTimeout(requestTimeout), client.WithCompression(true))
		writer := s.history.AddWriter(valueBytes, true)
		repeatCall(appendInterval, func(random *rand.Rand) {
			log := drawElement(random, s.logs...)
			for range 1 + random.IntN(maxBurstLength) {
				s.submitAppend(goClient, writer, log, false, &calls)
			}
		})
		c := &consumer{scenario: s, client: goClient, log: s.logs[index], isTrimmed: map[uint64]bool{}}
		c.lastRecord.ID = history.InvalidID
		repeatCall(readInterval, func(*rand.Rand) { c.readNewRecords(ctx) })
		repeatCall(readInterval, func(*rand.Rand) { c.followLog(ctx) })
		repeatCall(cursorInterval, func(random *rand.Rand) { drawElement(random, c.readCursor, c.advanceCursor)(ctx) })
		repeatCall(lookupInterval, func(random *rand.Rand) { c.lookUpKey(ctx, byte(random.IntN(recordKeyCount))) })
		calls.Go(func() { c.pollBrokers(ctx, host) })
		repeatCall(2*appendInterval, s.newUnaryPublisher(host).appendWithKey)
	}
	repeatCall(appendInterval, s.newKafkaPublisher(ctx, seed, clientHosts[0], &calls))
	return func() {
		cancel()
		calls.Wait()
	}
}

// largeHeaders make the Go client compress an append; see compressibleHeaders. About one in 32 has them.
var largeHeaders = []client.Header{{Key: "padding", Value: make([]byte, 16<<10)}}

func (s *scenario) submitAppend(goClient *client.Client, writer *history.Writer, log *logState, hasKey bool, calls *sync.WaitGroup) {
	operation, record := s.beginAppend(writer, log)
	if log.hasAgeLimit() && record.Value[valueBytes-1] < 8 {
		record.Headers = largeHeaders
	}
	batch := client.Batch{Records: []client.Record{record}}
	if hasKey {
		batch.IdempotencyKey = fmt.Sprint(s.history.IdentifyValue(record.Value))
	}
	calls.Add(1)
	goClient.AppendAsync(context.Background(), log.name, batch, func(result client.AppendResult, err error) {
		defer calls.Done()
		s.endAppend(operation, result, err)
		if errors.Is(err, client.ErrBusy) {
			log.busyTime.Store(int64(operation.EndTime))
		} else if err == nil {
			log.acknowledgedSendTime.Store(int64(operation.StartTime))
			select {
			case log.acknowledged <- struct{}{}:
			default:
			}
		}
	})
}

// beginAppend records the start of an append to log, and returns the record to send.
func (s *scenario) beginAppend(writer *history.Writer, log *logState) (*history.Append, client.Record) {
	value := make([]byte, valueBytes)
	operation := writer.AddAppend(log.index, s.getTime(), s.getTime(), value)
	id := s.history.IdentifyValue(value)
	log.appendsMutex.Lock()
	defer log.appendsMutex.Unlock()
	log.appends[id] = operation
	return operation, client.Record{Key: []byte{computeRecordKey(id)}, Value: value}
}

// endAppend records the result of a Go client's append.
func (s *scenario) endAppend(operation *history.Append, result client.AppendResult, err error) {
	operation.EndTime = s.getTime()
	operation.Offset = result.Offset
	switch {
	case err == nil:
		operation.Outcome = history.Acknowledged
	case errors.Is(err, client.ErrTimeout):
		operation.Outcome = history.TimedOut
	default:
		operation.Outcome = history.Refused
	}
}

// waitForAcknowledgement returns when a Go client's append to log is acknowledged, or after operationTimeout.
func (s *scenario) waitForAcknowledgement(log *logState) {
	select {
	case <-log.acknowledged:
	case <-time.After(operationTimeout):
	}
}

// requireKnownError fails the test for an error that no fault of the scenario explains.
func (s *scenario) requireKnownError(err error) {
	if !errors.Is(err, client.ErrTimeout) && !errors.Is(err, client.ErrNotFound) &&
		!errors.Is(err, client.ErrOffsetOutOfRange) {
		assert.NoError(s.t, err, "at %v", s.getTime())
	}
}
