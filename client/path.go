package client

// This file chooses the path to a node: direct, or in a tunnel through another node. The rule is the same whatever the
// cause: a path that is missing, late or relayed is replaced by another that passes a trial. In a trial, a new session
// must carry as many bytes as the node was recently sent, in half the time that makes a probe late. A slow node, or a
// slow link that all paths share, fails every trial, and the trials become rare. See journal/client-paths.md.

import (
	"cmp"
	"math/rand/v2"
	"time"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

const (
	minTrialBytes = 16 << 10
	maxTrialBytes = 1 << 20
	// The pause between trials doubles from reconnectDelay to maxTrialInterval.
	maxTrialInterval = 5 * time.Second
	// pathMemory is the time without a trial after which the earlier ones are forgotten.
	pathMemory = 2 * maxTrialInterval
	// confirmationRoundTrips is about the number of hand-offs that a new connection takes, for each one of a probe.
	confirmationRoundTrips = 8
	// maxToleranceShift bounds node.toleranceShift.
	maxToleranceShift = 6
)

var errPathChanged = weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_TIMEOUT, "the client has changed its path to the node")

// runTrials runs one trial at a time, for as long as sessions ask for them.
func (n *node) runTrials() {
	c := n.client
	// Leaving the direct path has its own pause, so that it is prompt after a return that was premature.
	var toRelay, toDirect trialSchedule
	for n.needsTrial.wait(c.lifetime) {
		now := c.getTime()
		if now > max(toRelay.nextTime, toDirect.nextTime)+pathMemory {
			toRelay = trialSchedule{}
			toDirect = trialSchedule{}
			n.toleranceShift.Store(0)
		}
		current := n.session.Load()
		if current != nil && current.keepsPath() {
			continue
		}
		if current != nil && current.relay != nil && now >= toDirect.nextTime {
			n.tryPath(current, nil)
			toDirect.postpone(c.getTime())
		} else if (current == nil || current.isLate.Load()) && now >= toRelay.nextTime {
			relay := n.findRelay()
			if relay == nil {
				continue
			}
			isReplaced := n.confirmDelay(current, relay) && n.tryPath(current, relay)
			if isReplaced {
				toRelay = trialSchedule{}
				toDirect.postpone(c.getTime() + time.Second)
			} else {
				toRelay.postpone(c.getTime())
			}
		}
	}
}

// recordLateness notes that the client's own reads delay s. That shows a limit of all paths if s is already relayed.
func (s *session) recordLateness() {
	c := s.node.client
	if s.relay != nil && s.isDownloading() {
		c.slowDownlinkExpiry.Store(int64(c.getTime() + pathMemory))
	}
}

// keepsPath reports whether s stays although it is late or relayed, because a change would discard the responses under
// way. A trial receives no such load, and would always pass. Only waiting appends are worth one change.
func (s *session) keepsPath() bool {
	c := s.node.client
	s.mutex.Lock()
	hasAppends := !s.attempts.isEmpty()
	s.mutex.Unlock()
	return s.isDownloading() && (!hasAppends || int64(c.getTime()) < c.slowDownlinkExpiry.Load())
}

// trialSchedule is an exponential backoff.
type trialSchedule struct{ interval, nextTime time.Duration }

func (s *trialSchedule) postpone(now time.Duration) {
	s.interval = min(max(2*s.interval, reconnectDelay), maxTrialInterval)
	s.nextTime = now + s.interval
}

// findRelay returns a direct session with another node that is not late. Without one, it starts to connect.
func (n *node) findRelay() *session {
	if relay := n.client.findBestSession(n); relay != nil && relay.isSound() {
		return relay
	}
	n.connectAlternatives()
	return nil
}

func (s *session) isSound() bool { return s.relay == nil && !s.isLate.Load() }

// findBestSession returns a random session with a node other than excluded, a sound one if possible, or else nil.
func (c *Client) findBestSession(excluded *node) (best *session) {
	nodes := c.listNodes()
	startIndex := rand.N(len(nodes))
	for index := range nodes {
		known := nodes[(startIndex+index)%len(nodes)]
		candidate := cmp.Or(known.session.Load(), known.findSharedSession())
		if candidate == nil || candidate.node == excluded {
			continue
		}
		if candidate.isSound() {
			return candidate
		}
		best = candidate
	}
	return best
}

// confirmDelay reports whether current is still missing or late after several round trips to relay. If the client or
// the cluster is short of CPU time, those are slow too, and the handshake of a trial would only add to the load.
func (n *node) confirmDelay(current, relay *session) bool {
	c := n.client
	startTime := c.getTime()
	isAnswered := relay.waitForAnswer(relay.requestProbe(1), c.config.silenceTimeout)
	delay := min(confirmationRoundTrips*(c.getTime()-startTime), 2*c.config.silenceTimeout)
	hasWaited := isAnswered && waitForDelay(c.lifetime, delay, nil)
	latest := n.session.Load()
	return hasWaited && (latest == nil || (latest == current && current.isLate.Load()))
}

// tryPath replaces current, which may be nil, if a session through relay passes a trial. A nil relay means direct.
func (n *node) tryPath(current, relay *session) (isReplaced bool) {
	candidate := newSession(n, relay)
	connected := candidate.answered
	n.client.goroutines.Go(func() { _ = n.runSession(candidate) }) // Its attempts get the failure.
	timeout := n.client.config.silenceTimeout
	if current == nil {
		timeout = connectTimeout
	}
	hasPassed := candidate.waitForAnswer(connected, timeout)
	if hasPassed && current != nil {
		hasPassed = candidate.carriesInTime(int(min(current.recentBytes.Load(), maxTrialBytes))) && !current.keepsPath()
	}
	isReplaced = hasPassed && (n.publishSession(current, candidate) || n.publishSession(nil, candidate))
	if !isReplaced {
		candidate.end(errPathChanged)
		return false
	}
	if current != nil {
		if current.relay != nil && current.isLate.Load() {
			n.toleranceShift.Store(min(n.toleranceShift.Load()+1, maxToleranceShift))
		}
		current.retire()
		if relay == nil {
			// The trial had no download, so the client must be free to leave the direct path again.
			n.client.slowDownlinkExpiry.Store(0)
		}
	}
	return true
}

// retire ends a session that another has replaced. Attempts that cannot be repeated first get their results.
func (s *session) retire() {
	config := &s.node.client.config
	if config.retriesEnabled {
		s.end(errPathChanged)
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.ended = true
	if s.attempts.isEmpty() {
		s.end(errPathChanged)
		return
	}
	time.AfterFunc(config.appendTimeout, func() { s.end(errPathChanged) })
}

// carriesInTime doubles its probes up to sizeBytes, so that a failed trial takes little from a slow link.
func (s *session) carriesInTime(sizeBytes int) bool {
	for probeBytes := minTrialBytes; ; probeBytes *= 2 {
		answered := s.requestProbe(max(min(probeBytes, sizeBytes), 1))
		isAnswered := s.waitForAnswer(answered, s.node.getLateness()/2)
		if !isAnswered || probeBytes >= sizeBytes {
			return isAnswered
		}
	}
}

// waitForAnswer waits for a value of session.answered.
func (s *session) waitForAnswer(answered <-chan struct{}, timeout time.Duration) bool {
	select {
	case <-answered:
		return true
	case <-s.lifetime.Done():
	case <-time.After(timeout):
	}
	return false
}
