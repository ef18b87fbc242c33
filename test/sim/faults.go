package sim

import (
	"time"
)

// maxFaultDuration is below settleDuration, so that every fault has ended when progress is required.
const maxFaultDuration = 2 * time.Second

// fault disturbs the cluster, usually through victim, and schedules the end of the disturbance.
type fault func(s *simulation, victim *node)

// allFaults repeats the faults that should occur more often.
var allFaults = []fault{
	crashNode, crashNode, crashAllNodes, pauseNode,
	isolateNode, isolateUnawareNode, isolateUnawareNode, partitionNetwork, cutRandomLinks, cutReplicationLanes,
	congestLinks, misjudgeNode, degradeNetwork, reportPoorHealth,
	stallDisk, slowDownApply, slowDownApply, fillDisk, stepWallClock, wipeDisk,
	rollBackDisk, rollBackDiskWithoutTrace, damageLastWrite, damageLastWrite,
	transferLeadership, changeMembership, changeMembership, deliverLateSnapshot, deliverLateSnapshot,
	changeSettings, changeSettings, lendReplica, lendReplica,
}

// startFaults enables a random subset of the faults, so that some runs concentrate on a few of them.
func (s *simulation) startFaults() {
	probability := choose(s, 0.2, 0.5, 1)
	s.enabledFaults = []fault{choose(s, allFaults...)}
	for _, f := range allFaults {
		if s.drawBoolean(probability) {
			s.enabledFaults = append(s.enabledFaults, f)
		}
	}
	s.scheduleFault()
}

func (s *simulation) scheduleFault() {
	s.schedule(s.drawDuration(2*s.faultInterval), func() {
		if !s.hasFaults {
			return
		}
		victim := choose(s, s.nodes...)
		if leader := choose(s, s.logs...).findLeader(); leader != nil && s.drawBoolean(0.4) {
			victim = leader.node
		}
		choose(s, s.enabledFaults...)(s, victim)
		s.scheduleFault()
	})
}

// maybeTriggerFault aims a fault at the short window after a protocol step, which random times rarely hit.
func (s *simulation) maybeTriggerFault(victim *node, weight float64) {
	if !s.hasFaults || !s.drawBoolean(s.triggerProbability*weight) {
		return
	}
	s.schedule(s.drawDuration(choose[time.Duration](s, 0, 1, 4)*(s.networkDelay+s.fsyncDelay)), func() {
		if s.hasFaults {
			choose[fault](s, crashNode, crashNode, isolateNode, isolateUnawareNode, cutRandomLinks, pauseNode)(s,
				victim)
		}
	})
}

func (s *simulation) stopFaults() {
	s.logf("faults stop")
	s.hasFaults = false
	s.scheduleDetection()
}

func (s *simulation) scheduleRepair(repair func()) {
	s.schedule(s.drawDuration(choose(s, s.networkDelay, maxFaultDuration/5, maxFaultDuration)), repair)
}

// disturbLinks sets the field that getField selects, on the links for which it returns one.
func (s *simulation) disturbLinks(name string, getField func(l *link, from, to *node) *bool) {
	var fields []*bool
	for _, from := range s.nodes {
		for _, to := range s.nodes {
			if field := getField(s.getLink(from, to), from, to); field != nil && from != to {
				*field, fields = true, append(fields, field)
			}
		}
	}
	s.record(name, len(fields))
	s.scheduleDetection()
	s.scheduleRepair(func() {
		s.logf("%s ends", name)
		for _, field := range fields {
			*field = false
		}
		s.scheduleDetection()
	})
}

func selectIf(condition bool, field *bool) *bool {
	if condition {
		return field
	}
	return nil
}

func crashNode(s *simulation, victim *node) {
	victim.crash()
	s.scheduleRepair(victim.start)
}

func crashAllNodes(s *simulation, _ *node) {
	for _, n := range s.nodes {
		crashNode(s, n)
	}
}

func pauseNode(s *simulation, victim *node) {
	if victim.isRunning() {
		s.record("process pause", victim.id)
		victim.isPaused = true
		s.scheduleDetection()
		s.scheduleRepair(victim.resume)
	}
}

func isolateNode(s *simulation, victim *node) {
	direction := s.random.IntN(4)
	s.disturbLinks("isolation", func(l *link, from, to *node) *bool {
		return selectIf((from == victim && direction != 0) || (to == victim && direction != 1), &l.isCut)
	})
}

// isolateUnawareNode lets a leader go on serving clients long after it has been replaced. Some of its
// peers' last messages may still be in flight.
func isolateUnawareNode(s *simulation, victim *node) {
	if victim.isRunning() {
		victim.notifyHosts(victim, func(h *host) { s.submitRead(h) })
	}
	victim.isDetectorStalled = true
	if s.drawBoolean(0.5) {
		degradeNetwork(s, victim)
	}
	s.schedule(s.drawDuration(2*s.networkDelay), func() { isolateNode(s, victim) })
	s.schedule(maxFaultDuration, func() {
		victim.isDetectorStalled = false
		s.scheduleDetection()
	})
}

func partitionNetwork(s *simulation, _ *node) {
	sides := s.random.Uint32()
	s.disturbLinks("partition", func(l *link, from, to *node) *bool { return selectIf(sides>>from.id&1 != sides>>to.id&1, &l.isCut) })
}

func cutRandomLinks(s *simulation, _ *node) {
	s.disturbLinks("link cut", func(l *link, _, _ *node) *bool { return selectIf(s.drawBoolean(0.3), &l.isCut) })
}

func cutReplicationLanes(s *simulation, victim *node) {
	s.disturbLinks("replication lane cut", func(l *link, from, _ *node) *bool { return selectIf(from == victim, &l.isReplicationCut) })
}

func congestLinks(s *simulation, victim *node) {
	s.disturbLinks("congestion", func(l *link, _, to *node) *bool { return selectIf(to == victim, &l.isCongested) })
}

func misjudgeNode(s *simulation, victim *node) {
	s.disturbLinks("false suspicion", func(l *link, from, _ *node) *bool {
		return selectIf(from == victim && s.drawBoolean(0.8), &l.isMisjudged)
	})
}

func degradeNetwork(s *simulation, _ *node) {
	n := &s.network
	n.lossProbability, n.duplicateProbability, n.delayProbability = choose(s, 0, 0.05,
		0.3), choose(s, 0, 0.2), choose(s, 0, 0.02, 0.2)
	s.record("degraded network", n.lossProbability)
	s.schedule(maxFaultDuration*3/4, func() {
		n.lossProbability = 0
		n.duplicateProbability = 0
		n.delayProbability = 0
	})
}

func stallDisk(s *simulation, victim *node) {
	s.record("disk stall", victim.id)
	victim.extraFsyncDelay = choose(s, 200*time.Millisecond, time.Second)
	s.scheduleRepair(func() { victim.extraFsyncDelay = 0 })
	if victim.isRunning() {
		victim.notifyHosts(victim, func(*host) {})
	}
}

func slowDownApply(s *simulation, victim *node) {
	s.record("slow apply", victim.id)
	victim.extraApplyDelay = choose(s, 300*time.Millisecond, time.Second)
	s.schedule(maxFaultDuration, func() { victim.extraApplyDelay = 0 })
}

func fillDisk(s *simulation, victim *node) {
	s.record("full disk", victim.id)
	victim.isDiskFull = true
	s.scheduleRepair(func() { victim.isDiskFull = false })
}

// reportPoorHealth changes only what the victim reports, which extends timeouts or moves leaders.
func reportPoorHealth(s *simulation, victim *node) {
	s.record("poor health", victim.id)
	symptom := choose(s, &victim.isOverloaded, &victim.isLosingPackets)
	*symptom = true
	s.scheduleRepair(func() { *symptom = false })
}

func stepWallClock(s *simulation, victim *node) {
	victim.wallClockOffset = s.drawDuration(2*time.Hour) - time.Hour
}

func transferLeadership(s *simulation, _ *node) {
	log := choose(s, s.logs...)
	if leader := log.findLeader(); leader != nil &&
		leader.replica.TransferLeadership(choose(s, log.members...).id) == nil {
		leader.requestFlush()
	}
}

func changeMembership(s *simulation, _ *node) { s.changeTarget(choose(s, s.logs...)) }

// wipeDisk destroys a node. Its replacement has a new ID.
func wipeDisk(s *simulation, victim *node) {
	if s.canLoseDisk(victim) {
		s.record("wiped disk", victim.id)
		victim.crash()
		victim.isWiped = true
		s.replaceLostMembers(victim)
	}
}

// deliverLateSnapshot completes a transfer that nobody is waiting for any more, to a replica in any role.
func deliverLateSnapshot(s *simulation, _ *node) {
	hosts := choose(s, s.logs...).listRunningHosts()
	if len(hosts) == 0 {
		return
	}
	receiver := choose(s, hosts...)
	// The replica itself must refuse a tail that it may not have.
	checkpoint, ok := receiver.captureSnapshot(choose(s, hosts...), s.drawBoolean(0.5))
	if store := &receiver.store; ok && store.offered == nil && !store.isCheckpointing &&
		checkpoint.Index > store.applied.Index {
		receiver.installSnapshot(checkpoint)
		receiver.requestFlush()
	}
}
