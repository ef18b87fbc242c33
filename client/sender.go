package client

// This file writes a session's appends and probes.

import (
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/sys/timer"
)

// idleDelay is the time without a write after which a submitter writes its append itself. At higher rates, the
// wake-up of sendBatches costs it less than the system call.
const idleDelay = time.Millisecond

// entryLeadDivisor is the fraction of the batch period by which appends to an entry node are sent earlier.
const entryLeadDivisor = 2

// maxInlineBytes is the largest append that its submitter encrypts and writes itself, while it holds the mutexes.
const maxInlineBytes = 16 << 10

// A refusal costs an entry node nearly as much as an append, because most of both is the message. So while it is
// overloaded, the time between a session's writes doubles within these bounds, and the appends share messages.
const minOverloadInterval, maxOverloadInterval = 25 * time.Millisecond, 400 * time.Millisecond

// recoveryDivisor shortens that time at each other response. A slow publisher gets only a few of those in a second.
const recoveryDivisor = 4

// adjustOverloadInterval needs the mutex.
func (s *session) adjustOverloadInterval(isOverloaded bool) {
	switch {
	case isOverloaded:
		s.overloadInterval = min(max(2*s.overloadInterval, minOverloadInterval), maxOverloadInterval)
	case s.overloadInterval >= recoveryDivisor*minOverloadInterval:
		s.overloadInterval /= recoveryDivisor
	default:
		s.overloadInterval = 0
	}
}

// isOverloaded reports whether the session's node is an entry node that has recently reported an overload.
func (s *session) isOverloaded() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.overloadInterval > 0
}

// trySendInline sends one append without a wake-up of sendBatches, and without blocking. It needs the mutexes of the
// append's producer and of the session, whose queue must be empty.
func (s *session) trySendInline(unsent *unsentAttempt, now time.Duration) (isSent bool) {
	connection := s.framing.Load()
	sizeBytes := estimateEncodedBytes(unsent.pending)
	isIdle := !s.isSending && (unsent.requestID == s.attempts.firstID || now >= s.nextSendTime+idleDelay)
	isLocked := isIdle && s.dueTime <= now && connection != nil && sizeBytes <= maxInlineBytes && connection.TryLock()
	if isLocked {
		s.recordSend(sizeBytes, now)
		batch := s.encoder.encodeAppend(nil, unsent, &unsent.pending.batch, sizeBytes)
		connection.SendAndUnlock((*[]byte)(batch))
	}
	return isLocked
}

// computeDueTime returns when to send a batch whose first append is about to be added. It needs the mutex.
func (s *session) computeDueTime(now time.Duration, isOpenLoop bool) time.Duration {
	if dueTime := s.nextSendTime + s.overloadInterval; s.overloadInterval > 0 && dueTime > now {
		return dueTime
	}
	switch {
	case s.batchPeriod > 0 && isOpenLoop && s.isEntry.Load():
		// The entry node forwards at the multiples of the period.
		leadTime := s.batchPeriod / entryLeadDivisor
		return s.clock.RoundUp(max(now, s.nextSendTime)+leadTime, s.batchPeriod) - leadTime
	case s.batchPeriod > 0 && isOpenLoop:
		return s.clock.RoundUp(max(now, s.nextSendTime), s.batchPeriod)
	case s.attempts.isEmpty() || s.node.client.config.batchInterval == 0:
		return now
	}
	return max(now, s.nextSendTime)
}

// recordSend allows one write per batch interval on average. A session may run one interval ahead, so that the jitter
// of a caller that submits at that rate costs no timer. It needs the mutex.
func (s *session) recordSend(sizeBytes int, now time.Duration) {
	interval := s.node.client.config.batchInterval
	s.nextSendTime = min(max(s.nextSendTime+interval, now), now+interval)
	s.recentBytes.Add(int64(sizeBytes))
}

// sendBatches sends the queue at each dueTime.
func (s *session) sendBatches(stream weirv1.LogService_AppendStreamClient) {
	var taken []unsentAttempt
	send := func(batch *encodedBatch) error {
		if connection := s.framing.Load(); connection != nil {
			return connection.Send((*[]byte)(batch))
		}
		return stream.SendMsg(batch)
	}
	c := s.node.client
	for s.wakeup.wait(s.lifetime) {
		now := c.getTime()
		s.mutex.Lock()
		if delay := s.dueTime - now; delay > 0 {
			s.mutex.Unlock()
			timer.Sleep(delay)
			now = c.getTime()
			s.mutex.Lock()
		}
		takenBytes := s.unsentBytes
		probeBytes := s.unsentProbeBytes
		if takenBytes > 0 {
			s.recordSend(takenBytes, now)
		}
		taken, s.unsent = s.unsent, taken[:0]
		s.unsentBytes = 0
		s.unsentProbeBytes = 0
		s.isSending = true
		s.mutex.Unlock()
		err := s.encoder.sendAttempts(taken, takenBytes, send, s.forgetAttempt)
		if err == nil && probeBytes > 0 {
			err = send(encodeProbe(probeBytes))
		}
		if err != nil {
			return // receiveResponses gets the stream's status.
		}
		clear(taken)
		s.mutex.Lock()
		s.isSending = false
		s.mutex.Unlock()
	}
}

func encodeProbe(sizeBytes int) *encodedBatch {
	batch := newEncodedBatch(fieldPrefixBytes + sizeBytes)
	*batch = protowire.AppendTag(*batch, probeFieldNumber, protowire.BytesType)
	*batch = protowire.AppendBytes(*batch, make([]byte, sizeBytes))
	return batch
}
