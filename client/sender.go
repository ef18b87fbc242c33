package client

// This file writes a session's appends and probes.

import (
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/sys/timer"
)

const idleGap = time.Millisecond

// maxInlineBytes is the largest append that its submitter encrypts and writes itself, while it holds the mutexes.
const maxInlineBytes = 16 << 10

// trySendInline sends one append without a wake-up of sendBatches, and without blocking. It needs the mutexes of the
// append's producer and of the session, whose queue must be empty.
func (s *session) trySendInline(unsent *unsentAttempt, now time.Duration) (isSent bool) {
	connection := s.framing.Load()
	sizeBytes := estimateEncodedBytes(unsent.pending)
	isLocked := !noInline && xGrid == 0 && (xFrames == 0 || len(s.frameStarts) < xFrames) && connection != nil && !s.isSending && sizeBytes <= maxInlineBytes && connection.TryLock()
	if isLocked {
		s.recordSend(sizeBytes, now)
		batch := s.encoder.encodeAppend(nil, unsent, &unsent.pending.batch, sizeBytes)
		connection.SendAndUnlock((*[]byte)(batch))
	}
	return isLocked
}

// recordSend needs the mutex.
func (s *session) recordSend(sizeBytes int, now time.Duration) {
	s.pacer.recordSend(s.attempts.nextID-1, now)
	interval := s.pacer.computeInterval(s.node.client.config.batchInterval)
	if xFix > 0 {
		interval = xFix
	}
	if xFrames > 0 {
		interval = 0
		s.frameStarts = append(s.frameStarts, s.sentID)
		s.sentID = s.attempts.nextID
	}
	s.nextSendTime = min(max(s.nextSendTime+interval, now), now+interval)
	s.recentBytes.Add(int64(sizeBytes))
}

// sendBatches sends once per batch interval on average. It may run one interval ahead, so that the jitter of
// a caller that submits at that rate costs no timer. An append that follows the last answer never waits.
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
		if xGrid > 0 && s.unsentBytes > 0 {
			s.followsAnswer = false
			s.nextSendTime = now + s.gridDelay(now)
		}
		if xFrames > 0 && len(s.frameStarts) >= xFrames && s.unsentProbeBytes == 0 {
			s.mutex.Unlock()
			continue
		}
		if delay := s.nextSendTime - now; delay > 0 && !s.followsAnswer {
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
			err = send(s.encodeProbe(probeBytes))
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

func (s *session) encodeProbe(sizeBytes int) *encodedBatch {
	batch := newEncodedBatch(fieldPrefixBytes + sizeBytes)
	if !s.hasOldNode() {
		*batch = protowire.AppendTag(*batch, probeFieldNumber, protowire.BytesType)
		*batch = protowire.AppendBytes(*batch, make([]byte, sizeBytes))
	}
	return batch
}
