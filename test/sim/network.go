package sim

import (
	"slices"
	"time"

	"github.com/saltmarsh/weir/internal/core/raft"
)

// maxNodeCount limits the nodes of a run, those that replace wiped ones included.
const maxNodeCount = 12

// link is the state of one direction between two nodes.
type link struct {
	// isCut drops everything. isReplicationCut drops only the replication lane, so that the failure
	// detector does not notice. isMisjudged makes the receiver suspect the sender without a cause.
	isCut, isReplicationCut, isMisjudged bool
	// isCongested makes the sender hold back entries.
	isCongested bool
	// hasUnreportedLoss is true from a loss until both ends have been told of a link reset.
	hasUnreportedLoss bool
	// lastArrival keeps the replication lane and the control lane in order.
	lastArrival [2]time.Duration
}

type network struct {
	links                                                   [maxNodeCount][maxNodeCount]link
	lossProbability, duplicateProbability, delayProbability float64
}

func (s *simulation) getLink(from, to *node) *link { return &s.network.links[from.id-1][to.id-1] }

func (s *simulation) isConnected(a, b *node) bool {
	return a.isRunning() && b.isRunning() && !s.getLink(a, b).isCut && !s.getLink(b, a).isCut
}

func (s *simulation) copyMessage(original *raft.Message) *raft.Message {
	message := new(raft.Message)
	if !s.encodes {
		*message = *original
		message.Entries = slices.Clone(original.Entries)
	} else if rest, err := raft.DecodeMessage(raft.AppendMessage(nil, original), message); err != nil || len(rest) > 0 {
		s.failf("codec: %+v: err=%v, %d bytes remain", original, err, len(rest))
	}
	return message
}

func (s *simulation) sendMessage(from *node, original *raft.Message) {
	s.fingerprint = (s.fingerprint ^ uint64(s.now) ^ uint64(original.Type)<<56 ^ original.Index<<40 ^ uint64(original.To)) * 0x100000001b3
	to := s.nodes[original.To.Node()-1]
	l := s.getLink(from, to)
	isLost := !to.isUp || l.isCut || (l.isReplicationCut && !original.Type.IsControl()) ||
		s.drawBoolean(s.network.lossProbability)
	if s.trace != nil {
		summary := *original
		summary.Entries = nil
		s.logf("send lost=%t entries=%d %+v", isLost, len(original.Entries), summary)
	}
	if isLost {
		s.noteLoss(from, to)
		return
	}
	message := s.copyMessage(original)
	bootCount := to.bootCount
	deliver := func() {
		// A reordering network also delivers the messages that were sent to an earlier process.
		if !to.isUp || (to.bootCount != bootCount && !s.reorders) {
			s.noteLoss(from, to)
			return
		}
		to.execute(func() {
			if h := to.findHost(message.Log); h != nil && h.member.id == message.To {
				h.replica.Step(message)
				h.requestFlush()
			} else if response, isNeeded := raft.NewAbstention(message); isNeeded {
				s.sendMessage(to, &response)
			}
		})
	}
	s.schedule(s.drawMessageDelay(l, message.Type), deliver)
	if s.drawBoolean(s.network.duplicateProbability) {
		s.schedule(s.drawDuration(choose(s, s.networkDelay, time.Second)), deliver)
	}
}

func (s *simulation) drawMessageDelay(l *link, messageType raft.MessageType) time.Duration {
	delay := s.networkDelay/4 + s.drawDuration(s.networkDelay)
	if s.drawBoolean(s.network.delayProbability) {
		delay += s.drawDuration(choose(s, 100*time.Millisecond, 1500*time.Millisecond))
	}
	if s.reorders && s.hasFaults {
		return delay
	}
	lastArrival := &l.lastArrival[0]
	if messageType.IsControl() {
		lastArrival = &l.lastArrival[1]
	}
	*lastArrival = max(*lastArrival, s.now+delay)
	return *lastArrival - s.now
}

func (s *simulation) noteLoss(from, to *node) {
	if l := s.getLink(from, to); !l.hasUnreportedLoss {
		l.hasUnreportedLoss = true
		if s.reportsLoss || !s.hasFaults {
			s.schedule(s.drawDuration(200*time.Millisecond), func() { s.reportLoss(from, to) })
		}
	}
}

// reportLoss models a reconnection, which needs a working link.
func (s *simulation) reportLoss(from, to *node) {
	l := s.getLink(from, to)
	if !l.hasUnreportedLoss || l.isReplicationCut || !s.isConnected(from, to) {
		return
	}
	l.hasUnreportedLoss = false
	from.notifyHosts(to, func(h *host) { h.replica.OnLinkReset(to.id) })
	to.notifyHosts(from, func(h *host) { h.replica.OnLinkReset(from.id) })
}

// scheduleDetection lets each failure detector, after its own delay, catch up with a change of the network.
func (s *simulation) scheduleDetection() {
	for _, observer := range s.nodes {
		for _, peer := range s.nodes {
			if observer == peer || !observer.isUp {
				continue
			}
			if s.shouldSuspect(observer, peer) != observer.suspects[peer.id-1] {
				s.schedule(s.drawDuration(choose(s, 5*time.Millisecond, 600*time.Millisecond)), func() { s.detect(observer, peer) })
			}
			if s.getLink(observer, peer).hasUnreportedLoss && (s.reportsLoss || !s.hasFaults) {
				s.schedule(s.drawDuration(200*time.Millisecond), func() { s.reportLoss(observer, peer) })
			}
		}
	}
}

func (s *simulation) shouldSuspect(observer, peer *node) bool {
	l := s.getLink(peer, observer)
	return (!peer.isRunning() || l.isCut || l.isMisjudged) && !s.isWitness(peer)
}

func (s *simulation) detect(observer, peer *node) {
	suspects := s.shouldSuspect(observer, peer)
	if !observer.isRunning() || observer.isDetectorStalled || suspects == observer.suspects[peer.id-1] {
		return
	}
	observer.suspects[peer.id-1] = suspects
	if s.trace != nil {
		s.logf("node=%d suspects node=%d: %t", observer.id, peer.id, suspects)
	}
	observer.notifyHosts(peer, func(h *host) {
		if suspects {
			h.replica.OnPeerSuspected(peer.id)
		} else {
			h.replica.OnPeerAlive(peer.id)
		}
	})
}
