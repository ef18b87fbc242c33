package client

// This file measures a session. It is watched only while something waits for the node, so an idle connection costs no
// timer and almost no messages, and it is probed only while results are overdue or absent. A session whose probe is not
// answered in time is late, and looks for another path. A session that receives nothing is silent, and ends.

import (
	"time"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

const (
	// watchdogTicksPerTimeout is the resolution of the silence timeout.
	watchdogTicksPerTimeout = 10
	// probeTicks is the time without a response after which a session with waiting calls is probed.
	probeTicks = 2
	// lateTicks is the time without an answer after which a probe, or a new connection, is late.
	lateTicks = 3
	// busyFactor multiplies the times after which results are probed and a probe is late, while the node is busy. Its
	// delays reach all publishers at once, and their probes and handshakes would overload it for good.
	busyFactor = 3
	// overloadFactor replaces it while an entry node is overloaded. The heartbeats of such a node are over 500 ms apart.
	overloadFactor = 6
)

func (n *node) getWatchdogInterval() time.Duration {
	return n.client.config.silenceTimeout / watchdogTicksPerTimeout
}

// getLateness returns the time after which a probe is late.
func (n *node) getLateness() time.Duration {
	return lateTicks * n.getWatchdogInterval() << n.toleranceShift.Load()
}

// getDelayFactor needs the mutex.
func (s *session) getDelayFactor() int {
	switch {
	case s.overloadInterval > 0:
		return overloadFactor
	case s.isNodeBusy:
		return busyFactor
	default:
		return 1
	}
}

// isProbeLate needs the mutex.
func (s *session) isProbeLate() bool {
	return s.probeAge >= s.node.getLateness()*time.Duration(s.getDelayFactor())
}

// isDownloading reports whether the answers to probes queue behind the responses of reads.
func (s *session) isDownloading() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.queuedBytes >= minTrialBytes || (s.isProbing && s.receivedBytes.Load()-s.probeStartBytes >= minTrialBytes)
}

// beginCall keeps the session watched until endCall, so that a call fails when its node becomes silent.
func (s *session) beginCall() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.callCount++
	s.hasServedCall = true
	s.startWatchdog()
}

func (s *session) endCall() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.callCount--
}

// startWatchdog needs the mutex.
func (s *session) startWatchdog() {
	if !s.isWatched {
		s.isWatched = true
		s.watchdogTicker.Reset(s.node.getWatchdogInterval())
	}
}

// requestProbe sends a probe of sizeBytes behind the queued appends, unless one is unanswered.
func (s *session) requestProbe(sizeBytes int) (answered <-chan struct{}) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isProbing {
		s.isProbing = true
		s.probeAge = 0
		s.probeStartBytes = s.receivedBytes.Load()
		s.unsentProbeBytes = sizeBytes
		s.startWatchdog()
		s.wakeup.notify()
	}
	return s.answered
}

// watchdog is the state of runWatchdog. It counts ticks instead of reading the clock, so that a pause of this process
// is not mistaken for a delay of the node.
type watchdog struct {
	session *session
	// silence is the time since any byte arrived, and ticksSinceResponse that since a response of the append stream.
	silence            time.Duration
	ticksSinceResponse int
	// receivedBytes is that of the session at the previous tick.
	receivedBytes int64
	// tickRequestID is the next request ID as of the previous tick. An unanswered attempt below it is overdue.
	tickRequestID uint64
	// overdueTicks counts the consecutive ticks with an overdue attempt since the last probe.
	overdueTicks int
}

func (s *session) runWatchdog() {
	w := watchdog{session: s}
	for {
		select {
		case <-s.lifetime.Done():
			return
		case <-s.watchdogTicker.C:
			w.handleTick()
		}
	}
}

// sessionProgress is what a session waits for at one tick.
type sessionProgress struct {
	isConnected, isIdle, hasCall, hasOverdueAttempt, isLate bool
	// isPaused means that the session delays its next write for an overloaded node.
	isPaused    bool
	delayFactor int
}

// readProgress stops the ticker if nothing waits for the node.
func (w *watchdog) readProgress() sessionProgress {
	s := w.session
	now := s.node.client.getTime()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.attempts.removeExpired(now)
	if s.unsentBytes > 0 && s.dueTime-now > weirv1.MaxBatchPeriod && s.overloadInterval > 0 {
		return sessionProgress{isPaused: true}
	}
	s.probeAge += s.node.getWatchdogInterval()
	progress := sessionProgress{
		isConnected:       s.isConnected,
		hasCall:           s.callCount > 0,
		isIdle:            s.attempts.isEmpty() && s.callCount == 0 && !s.isProbing,
		hasOverdueAttempt: s.attempts.firstID < w.tickRequestID,
		isLate:            s.isProbing && s.isProbeLate(),
		delayFactor:       s.getDelayFactor(),
	}
	s.isLate.Store(progress.isLate || (s.isLate.Load() && !progress.isIdle))
	w.tickRequestID = s.attempts.nextID
	if progress.isIdle {
		s.isWatched = false
		s.watchdogTicker.Stop()
	}
	return progress
}

// repairPath reacts to the delays of a session.
func (s *session) repairPath(progress sessionProgress) {
	n := s.node
	current := n.session.Load()
	isOptional := n.client.entries.getMode() != modeDirect && !progress.hasCall && !n.isRequired.Load()
	switch {
	case s.isEntry.Load():
		if progress.isLate {
			n.client.entries.leaveLateSession(s)
		}
		// Appends can use any entry node, but a call needs this one, and so another path to it.
		if progress.isLate && progress.hasCall && !s.keepsPath() {
			if current == nil {
				n.needsTrial.notify()
			} else if !current.isLate.Load() {
				n.withdrawSession(s)
				s.retire()
			}
		}
	case current == s && isOptional:
		if progress.isLate && n.session.CompareAndSwap(s, nil) {
			n.postponeOptionalSession()
			s.retire()
		}
	case current == s:
		if progress.hasOverdueAttempt || progress.isLate {
			n.connectAlternatives()
		}
		if !s.isSound() {
			n.needsTrial.notify()
		}
	case current == nil && s.relay == nil && s.entryRequest == "" && progress.isLate && !isOptional:
		n.needsTrial.notify()
	}
}

func (w *watchdog) handleTick() {
	s := w.session
	progress := w.readProgress()
	if progress.isPaused {
		return
	}
	w.overdueTicks++
	if !progress.hasOverdueAttempt {
		w.overdueTicks = 0
		s.recentBytes.Add(-s.recentBytes.Load() / lateTicks)
	}
	receivedBytes := s.receivedBytes.Load()
	hasReceived := receivedBytes != w.receivedBytes
	w.receivedBytes = receivedBytes
	hasResponse := s.hasResponse.Swap(false)
	w.silence += s.node.getWatchdogInterval()
	if hasReceived || progress.isIdle {
		w.silence = 0
	}
	s.isSilent.Store(w.silence >= s.node.getLateness()*time.Duration(progress.delayFactor))
	w.ticksSinceResponse++
	if hasResponse || progress.isIdle {
		w.ticksSinceResponse = 0
	}

	if w.overdueTicks >= progress.delayFactor || w.ticksSinceResponse >= max(probeTicks, progress.delayFactor) ||
		s.isLate.Load() {
		w.overdueTicks = 0
		s.requestProbe(1)
	}
	if progress.isLate {
		s.recordLateness()
	}
	s.repairPath(progress)
	timeout := s.node.client.config.silenceTimeout
	// Appends and calls leave a silent node sooner, by a leader notice or their own timeouts.
	if !progress.isConnected || s.hasManyClients.Load() || s.isEntry.Load() {
		timeout = max(timeout, connectTimeout)
	}
	if w.silence >= timeout {
		s.end(weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_TIMEOUT, "%s: silent for %v", s.node.address, timeout))
	}
}
