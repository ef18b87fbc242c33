package seeded

import (
	"slices"
	"time"

	"github.com/saltmarsh/weir/test/virtual"
	"github.com/saltmarsh/weir/test/virtual/disk"
	"github.com/saltmarsh/weir/test/virtual/network"
)

// crashNodes ends the nodes at one instant.
func (s *scenario) crashNodes(nodes ...*virtual.Node) {
	for _, node := range nodes {
		drawElement(s.random, node.Kill, node.LosePower)()
	}
}

func (s *scenario) crashNode() { s.crashNodes(s.drawMember()) }

func (s *scenario) crashAllNodes() {
	s.waitForAcknowledgement(s.drawLog())
	s.crashNodes(s.members...)
	for _, node := range s.shuffleNodes(s.members) {
		s.sleepBetween(0, 300*time.Millisecond)
		s.startNode(node)
	}
}

// schedulePowerLoss hits a running node within its next appends, and a stopped one during its recovery.
func (s *scenario) schedulePowerLoss() {
	node := s.drawMember()
	node.LosePowerBeforeWrite(1 + s.random.IntN(60))
	s.startNode(node)
}

func (s *scenario) restartNode() {
	node := s.drawMember()
	// A node whose disk hangs cannot stop in order.
	node.Disk.SetSpeed(disk.DefaultSpeed)
	drawElement(s.random, node.Kill, node.LosePower, node.Stop, node.Terminate)()
	s.startNode(node)
}

func (s *scenario) freezeAnyNode() { s.freezeNode(s.drawMember()) }

func (s *scenario) freezeNode(node *virtual.Node) {
	s.recordFault(false, node)
	s.logEvent("freezes", "node", node.Name)
	node.SetFrozen(true)
}

func (s *scenario) drawBlockage() network.Conditions {
	return drawElement(s.random, network.Conditions{IsDropping: true}, network.Conditions{IsHolding: true})
}

func (s *scenario) drawConditions() network.Conditions {
	delay := drawDuration(s.random, 0, 400*time.Millisecond)
	return drawElement(s.random,
		s.drawBlockage(),
		network.Conditions{Delay: delay},
		network.Conditions{Jitter: delay},
		network.Conditions{BytesPerSecond: 1000 << s.random.IntN(6)},
		network.Conditions{LossPercent: 30 * s.random.Float64()},
		network.Conditions{IsRefusing: true},
	)
}

// isolateNodes cuts nodes off from the other nodes, but not from the clients.
func (s *scenario) isolateNodes(nodes []*virtual.Node) {
	s.recordFault(false, nodes...)
	s.separateHosts(virtual.ListNames(nodes...), virtual.ListNames(s.ListOthers(nodes...)...))
}

func (s *scenario) separateHosts(side, otherSide []string) {
	conditions := s.drawBlockage()
	s.logEvent("partitions", "side", side, "other_side", otherSide, "is_holding", conditions.IsHolding)
	s.Network.SetLinks(side, otherSide, conditions)
}

func (s *scenario) partitionNodes() {
	nodes := s.shuffleNodes(s.members)
	names := virtual.ListNames(nodes...)
	sideLength := 1 + s.random.IntN(len(names)/2)
	s.recordFault(false, nodes[:sideLength]...)
	side := slices.Clip(names[:sideLength])
	if s.drawBool() {
		side = append(side, drawElement(s.random, clientHosts...))
	}
	s.separateHosts(side, names[sideLength:])
}

func (s *scenario) drawHost() string {
	return drawElement(s.random, append(virtual.ListNames(s.members...), clientHosts...)...)
}

func (s *scenario) degradeLink() {
	node := s.drawMember()
	s.recordFault(true, node)
	hosts := []string{node.Name, s.drawHost()}
	if s.drawBool() {
		slices.Reverse(hosts)
	}
	conditions := s.drawConditions()
	s.logEvent("degrades a link", "hosts", hosts, "conditions", conditions)
	s.Network.SetLink(hosts[0], hosts[1], conditions)
}

func (s *scenario) degradeInterface() {
	node := s.drawMember()
	s.recordFault(true, node)
	name := node.Name
	conditions := s.drawConditions()
	egress := drawElement(s.random, conditions, conditions, network.Conditions{})
	ingress := drawElement(s.random, conditions, conditions, network.Conditions{})
	s.logEvent("degrades an interface", "node", name, "egress", egress, "ingress", ingress)
	s.Network.SetInterface(name, egress, ingress)
}

func (s *scenario) resetConnections() {
	name := s.drawMember().Name
	for range 5 {
		s.waitForAcknowledgement(s.drawLog())
		s.Network.ResetConnections(name, s.drawHost())
	}
}

// deliverRequestsLate holds what some hosts send to a leader for longer than the idempotency window. Meanwhile the
// clients repeat those requests through other nodes.
func (s *scenario) deliverRequestsLate() {
	s.restoreHealth()
	log := s.drawLog()
	leader := s.FindLeader(log.name)
	hosts := []string{clientHosts[log.index], drawElement(s.random, s.ListOthers(leader)...).Name}
	s.logEvent("holds requests", "from", hosts, "to", leader.Name)
	const delay = keyedRetryDuration + idempotencyWindow
	// A held request arrives together with its cancellation, and a delayed one before it.
	conditions := drawElement(s.random, network.Conditions{IsHolding: true}, network.Conditions{Delay: delay})
	for _, host := range hosts {
		s.Network.SetLink(host, leader.Name, conditions)
	}
	time.Sleep(delay)
	s.Network.Heal()
}
