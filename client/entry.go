package client

// This file keeps the sessions with entry nodes, which forward appends to their leaders. In a cluster with many clients,
// a publisher thus has two connections and not one per node, and a leader's failure costs it one retry and no connection,
// probe or lookup. The first node that answers decides whether the client needs that. See journal/entry-nodes.md.

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

const (
	// maxEntrySessions allows the primary session and a standby, which takes over without a handshake.
	maxEntrySessions = 2
	// A node that has accepted a connection and not answered may be frozen, or have a queue of handshakes. The client
	// tries a second one after up to hedgeDelay, and a third after half of that again.
	hedgeDelay    = 900 * time.Millisecond
	maxHandshakes = 3
	// A host that has not accepted the connection after dialDelay is not merely busy, so the client tries the next one.
	dialDelay = 300 * time.Millisecond
	// The pause after a failed connection doubles from minConnectBackoff, once a few nodes have failed.
	minConnectBackoff, maxConnectBackoff = 50 * time.Millisecond, 400 * time.Millisecond
	// The time between two reviews of the sessions is random, so that clients that started together drift apart.
	minReviewInterval, maxReviewInterval = 2 * time.Second, 8 * time.Second
	// If both sessions fail within alternationWindow, the client tries another node. A log that has lost its majority looks
	// the same, so the pause before the next try doubles up to maxReplacementPause.
	alternationWindow, maxReplacementPause = time.Second, time.Minute
	// A node is the last candidate for revisitDelay after its connection has begun, or it has failed as the primary.
	revisitDelay = 5 * time.Second
	// maxIdleReviews is the number of reviews without an append after which the standby is closed.
	maxIdleReviews = 6
	// One in standbyRenewalOdds reviews replaces the standby, so that a new or returned node gets its share.
	standbyRenewalOdds = 16
	// Nodes serve up to maxDirectPublishers directly at less cost than through entry nodes. Among so few, the rate from
	// which a client connects directly is lower by directRateDivisor.
	maxDirectPublishers, directRateDivisor = 600, 20
	// earlyReviewCount appends cause a review at once, because a fast publisher could overload its entry node.
	earlyReviewCount = DefaultDirectRate * int64(maxReviewInterval/time.Second)
)

// pathMode says how a client reaches the leaders of its appends.
type pathMode int32

const (
	modeUndecided pathMode = iota
	modeDirect
	modeEntry
)

var errLateEntry = weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_TIMEOUT, "the entry node is late")

// entrySet also opens the first session of a client. Its mutex is taken after that of a producer, and before a session's.
type entrySet struct {
	client *Client
	mode   atomic.Int32
	// primary is the first of sessions, or nil.
	primary atomic.Pointer[session]
	// appendCount counts the appends since the last review.
	appendCount atomic.Int64
	// fillsBatches means that the client's rate is worth direct sessions.
	fillsBatches atomic.Bool
	// nextDirectTime is the time.Duration from which the client may open its next direct session for appends.
	nextDirectTime atomic.Int64
	// isCrowded means that a node of a direct session has too many clients.
	isCrowded atomic.Bool

	mutex                sync.Mutex
	isClosed             bool
	sessions, connecting []*session
	// connectTime is the start of the latest of connecting, and nextConnectTime the end of the backoff.
	connectTime, nextConnectTime time.Duration
	// needsSession is true from the demand for one more session until it exists.
	needsSession bool
	// candidates are the nodes to try next.
	candidates []*node
	// revisitTimes has the ends of revisitDelay.
	revisitTimes map[*node]time.Duration
	// failureCount counts the connections that have failed since the last success, and failedNode had the latest.
	failureCount int
	failedNode   *node
	connectTimer *time.Timer
	// moveTime is when a failure last made the standby the primary, and replacementTime when two such moves last caused a
	// connection. Both are 0 until then.
	moveTime, replacementTime, replacementPause time.Duration

	// reviewTimer runs while isReviewScheduled is true.
	reviewTimer       *time.Timer
	isReviewScheduled bool
	reviewTime        time.Duration
	idleReviewCount   int
}

func newEntrySet(c *Client) *entrySet {
	e := &entrySet{client: c, revisitTimes: make(map[*node]time.Duration)}
	e.connectTimer = time.AfterFunc(never, func() {
		e.mutex.Lock()
		defer e.mutex.Unlock()
		e.connectNodes()
	})
	e.reviewTimer = time.AfterFunc(never, e.reviewSessions)
	return e
}

func (e *entrySet) close() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.isClosed = true
	e.connectTimer.Stop()
	e.reviewTimer.Stop()
}

func (e *entrySet) getMode() pathMode { return pathMode(e.mode.Load()) }

func (e *entrySet) isOverloaded() bool {
	primary := e.primary.Load()
	return primary != nil && primary.isOverloaded()
}

// selectSession returns the primary session. If there is none, it starts to connect and says why.
func (e *entrySet) selectSession() (*session, *weirv1.Error) {
	if primary := e.primary.Load(); primary != nil {
		return primary, nil
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if len(e.sessions) > 0 {
		return e.sessions[0], nil
	}
	e.demandSession()
	if e.failedNode == nil {
		return nil, weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_UNAVAILABLE, "no node has answered yet")
	}
	return nil, e.failedNode.describeOutage()
}

// demandSession requires e.mutex.
func (e *entrySet) demandSession() {
	e.needsSession = true
	e.connectNodes()
}

// connectNodes opens the connections that the demand needs and the budget allows. It requires e.mutex.
func (e *entrySet) connectNodes() {
	for e.needsSession && !e.isClosed {
		now := e.client.getTime()
		if dueTime := max(e.nextConnectTime, e.computeHedgeTime()); now < dueTime {
			e.connectTimer.Reset(dueTime - now)
			return
		}
		target := e.takeCandidate()
		if target == nil {
			return
		}
		e.connectTime = now - rand.N(dialDelay/2)
		e.openSession(target)
	}
}

// computeHedgeTime returns when the client stops waiting only for the connections under way. It requires e.mutex.
func (e *entrySet) computeHedgeTime() time.Duration {
	// A dial can end at any time, so each flag is read once.
	dialedCount, isLastDialed := 0, false
	for _, pending := range e.connecting {
		isLastDialed = pending.isDialed.Load()
		if isLastDialed {
			dialedCount++
		}
	}
	switch {
	case len(e.connecting) == 0:
		return 0
	case dialedCount >= maxHandshakes:
		return e.connectTime + connectTimeout
	case !isLastDialed:
		return e.connectTime + dialDelay
	default:
		return e.connectTime + hedgeDelay/time.Duration(dialedCount)
	}
}

// takeCandidate returns a node without an entry session, or nil. It prefers those that the primary has proposed.
func (e *entrySet) takeCandidate() *node {
	isInUse := func(candidate *node) bool {
		hasNode := func(s *session) bool { return s.node == candidate }
		return slices.ContainsFunc(e.sessions, hasNode) || slices.ContainsFunc(e.connecting, hasNode)
	}
	now := e.client.getTime()
	maps.DeleteFunc(e.revisitTimes, func(_ *node, revisitTime time.Duration) bool { return now >= revisitTime })
	e.candidates = slices.DeleteFunc(e.candidates, func(candidate *node) bool { return isInUse(candidate) || e.revisitTimes[candidate] > 0 })
	if len(e.candidates) == 0 {
		e.candidates = slices.DeleteFunc(slices.Clone(e.client.listNodes()), isInUse)
		rand.Shuffle(len(e.candidates), func(i, j int) { e.candidates[i], e.candidates[j] = e.candidates[j], e.candidates[i] })
		slices.SortStableFunc(e.candidates, func(a, b *node) int { return cmp.Compare(e.revisitTimes[a], e.revisitTimes[b]) })
	}
	if len(e.candidates) == 0 {
		return nil
	}
	target := e.candidates[0]
	e.candidates = e.candidates[1:]
	e.revisitTimes[target] = now + revisitDelay
	return target
}

// openSession requires e.mutex.
func (e *entrySet) openSession(target *node) {
	opened := newSession(target, nil)
	opened.entryRequest = weirv1.EntryRequired
	if e.getMode() == modeUndecided {
		opened.entryRequest = weirv1.EntryOptional
	}
	opened.onConnect = func() { e.addSession(opened) }
	opened.onEnd = func() { e.removeSession(opened) }
	e.connecting = append(e.connecting, opened)
	e.client.goroutines.Go(func() { _ = target.runSession(opened) }) // It is the node's lastFailure.
}

// addSession takes a session that has had its first response.
func (e *entrySet) addSession(added *session) {
	isEntry := added.isEntry.Load()
	e.mutex.Lock()
	e.connecting = slices.DeleteFunc(e.connecting, func(s *session) bool { return s == added })
	// The others would take CPU time from the handshakes of clients that have no session yet.
	for _, pending := range e.connecting {
		pending.end(errPathChanged)
	}
	e.connecting = nil
	e.needsSession = false
	e.failureCount = 0
	e.failedNode = nil
	switch {
	case !isEntry && len(e.sessions) == 0:
		e.mode.Store(int32(modeDirect))
	case isEntry && added.lifetime.Err() == nil:
		e.mode.Store(int32(modeEntry))
		e.sessions = append(e.sessions, added)
		added.node.adoptEntrySession(added)
		if len(e.sessions) > maxEntrySessions {
			// The excess is the older one that is not the primary.
			e.sessions[1].retire()
			e.sessions = slices.Delete(e.sessions, 1, 2)
		}
		e.setPrimary(0)
	}
	e.mutex.Unlock()
	if !isEntry && !added.node.publishSession(nil, added) {
		added.end(errPathChanged)
	}
	if e.getMode() == modeDirect {
		// The other servers announce new leaders, and answer lookups if this one fails.
		for _, server := range e.client.binding.servers {
			server.getSession()
		}
	}
	e.client.resolver.reportChange()
}

func (e *entrySet) removeSession(ended *session) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	isEnded := func(s *session) bool { return s == ended }
	if slices.ContainsFunc(e.connecting, isEnded) {
		e.connecting = slices.DeleteFunc(e.connecting, isEnded)
		e.failedNode = ended.node
		e.failureCount++
		if excessCount := e.failureCount - min(len(e.client.listNodes()), maxHandshakes); excessCount >= 0 {
			e.nextConnectTime = e.client.getTime() + addJitter(min(minConnectBackoff<<min(excessCount, 10), maxConnectBackoff))
			e.needsSession = false // A caller that still waits asks again.
		}
		e.connectNodes()
	}
	if slices.ContainsFunc(e.sessions, isEnded) {
		e.sessions = slices.DeleteFunc(e.sessions, isEnded)
		e.setPrimary(0)
	}
}

// setPrimary moves sessions[index], if there is one, to the front. It requires e.mutex.
func (e *entrySet) setPrimary(index int) {
	if len(e.sessions) == 0 {
		e.primary.Store(nil)
		return
	}
	primary := e.sessions[index]
	e.sessions[0], e.sessions[index] = primary, e.sessions[0]
	if e.primary.Swap(primary) != primary {
		e.loadCandidates()
	}
}

// loadCandidates takes the proposals of the primary session, which exists. It requires e.mutex.
func (e *entrySet) loadCandidates() {
	_, addresses := e.sessions[0].getEntryReport()
	e.candidates = nil
	for _, address := range addresses {
		e.candidates = append(e.candidates, e.client.getNode(address))
	}
}

func (s *session) getEntryReport() (streamCount int, standbyAddresses []string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.streamCount, s.standbyAddresses
}

// reportFailure moves to the standby if failed, which may be nil, is the primary session. The client connects only if it
// has no standby or that fails too, so an election costs no handshakes. It returns true if another session is the primary.
func (e *entrySet) reportFailure(failed *session) (hasMoved bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if len(e.sessions) == 0 || e.sessions[0] != failed {
		return len(e.sessions) > 0 && !e.sessions[0].isLate.Load()
	}
	e.revisitTimes[failed.node] = e.client.getTime() + revisitDelay
	switch {
	case len(e.sessions) == 1:
		e.demandSession()
	case !e.sessions[1].isLate.Load():
		e.setPrimary(1)
		e.recordMove()
		return true
	case e.sessions[1].isSilent.Load() && (failed.isSilent.Load() || !failed.isLate.Load()):
		// A primary that is not late has failed to reach a leader.
		e.demandSession()
	}
	return false
}

// recordMove replaces a session if both have failed, because a partition can separate both from a leader. It requires e.mutex.
func (e *entrySet) recordMove() {
	now := e.client.getTime()
	isAlternating := e.moveTime != 0 && now-e.moveTime < alternationWindow
	e.moveTime = now
	if !isAlternating || now < e.replacementTime+e.replacementPause {
		return
	}
	// The pause starts again once the failures have stopped for as long.
	if now >= e.replacementTime+2*e.replacementPause+alternationWindow {
		e.replacementPause = 0
	}
	e.replacementPause = min(max(2*e.replacementPause, alternationWindow/2), maxReplacementPause)
	e.replacementTime = now
	e.demandSession()
}

// leaveLateSession repeats the appends of late on another session, if there is a timely one. It must be called with no
// lock held.
func (e *entrySet) leaveLateSession(late *session) {
	hasMoved := e.reportFailure(late)
	if !hasMoved || !e.client.config.retriesEnabled {
		return
	}
	hadAttempts := late.abandonAttempts(errLateEntry)
	if hadAttempts && !late.isSilent.Load() {
		// If the client's own link is the limit, each change would interrupt the same transfer.
		late.node.toleranceShift.Store(min(late.node.toleranceShift.Load()+1, maxToleranceShift))
	}
}

// recordCrowding moves a client to an entry node that has begun without one.
func (e *entrySet) recordCrowding() {
	if e.getMode() == modeDirect && !e.isCrowded.Swap(true) {
		e.scheduleReview()
	}
}

func (e *entrySet) countAppend() {
	switch e.appendCount.Add(1) {
	case 1:
		e.scheduleReview()
	case earlyReviewCount:
		e.reviewTimer.Reset(0)
	}
}

func (e *entrySet) scheduleReview() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if !e.isReviewScheduled && !e.isClosed {
		e.isReviewScheduled = true
		e.reviewTime = e.client.getTime()
		e.reviewTimer.Reset(minReviewInterval + rand.N(maxReviewInterval-minReviewInterval))
	}
}

// reviewSessions does what no append waits for. It runs from an append until the client has been idle for a while.
func (e *entrySet) reviewSessions() {
	if e.adjustSessions() {
		e.scheduleReview()
	}
	if e.getMode() != modeEntry || e.fillsBatches.Load() {
		return
	}
	for _, known := range e.client.listNodes() {
		if direct := known.session.Load(); direct != nil {
			direct.closeIfUnused()
		}
	}
}

func (e *entrySet) adjustSessions() (needsReview bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.isReviewScheduled = false
	appendCount := e.appendCount.Swap(0)
	elapsed := max(e.client.getTime()-e.reviewTime, minReviewInterval)
	e.fillsBatches.Store(float64(appendCount) >= e.computeDirectRate()*elapsed.Seconds())
	e.idleReviewCount++
	if appendCount > 0 {
		e.idleReviewCount = 0
	}
	switch {
	case e.isCrowded.Swap(false) && e.getMode() == modeDirect:
		e.demandSession()
		return true
	case len(e.sessions) == 0:
	case len(e.sessions) == 1:
		if appendCount > 1 {
			e.demandSession()
		}
	case e.idleReviewCount >= maxIdleReviews:
		e.sessions[1].retire()
	case isUnbalanced(e.sessions[0], e.sessions[1]):
		e.setPrimary(1)
		e.demandSession()
	case rand.N(standbyRenewalOdds) == 0:
		e.loadCandidates()
		e.demandSession()
	}
	for _, current := range e.sessions {
		if !current.isLate.Load() {
			current.node.toleranceShift.Store(max(current.node.toleranceShift.Load()-1, 0))
		}
	}
	return e.idleReviewCount < maxIdleReviews
}

// computeDirectRate requires e.mutex. A client with direct sessions keeps its entry nodes, so the estimates still count it.
func (e *entrySet) computeDirectRate() float64 {
	if slices.ContainsFunc(e.sessions, func(s *session) bool { return s.publisherCount.Load() > maxDirectPublishers }) {
		return e.client.config.directRate
	}
	return e.client.config.directRate / directRateDivisor
}

// isUnbalanced reports whether the node of primary has far more clients, as those have that are given to New.
func isUnbalanced(primary, standby *session) bool {
	const factor, margin = 2, 32
	primaryCount, _ := primary.getEntryReport()
	standbyCount, _ := standby.getEntryReport()
	return primaryCount > factor*standbyCount+margin && !standby.isLate.Load()
}
