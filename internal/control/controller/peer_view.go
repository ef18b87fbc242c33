package controller

import "github.com/saltmarsh/weir/internal/ids"

// findDisconnectedNodes returns the nodes that answer the controller, but have lost their links to their peers. Suspicion is
// mutual, so a broken link is attributed to the end that more nodes suspect. A single broken link leaves each of its ends a
// majority of every log, and is attributed to neither.
func findDisconnectedNodes(reports Reports) map[ids.NodeID]bool {
	suspectersByNode := map[ids.NodeID][]ids.NodeID{}
	for reporter, report := range reports {
		for peer, nanos := range report.GetPeerSuspicionNanos() {
			if id := ids.NodeID(peer); nanos > 0 && reports[id] != nil {
				suspectersByNode[id] = append(suspectersByNode[id], reporter)
			}
		}
	}
	isDisconnected := map[ids.NodeID]bool{}
	for id, suspecters := range suspectersByNode {
		brokenLinkCount := 0
		for _, suspecter := range suspecters {
			if len(suspectersByNode[suspecter]) < len(suspecters) {
				brokenLinkCount++
			}
		}
		isDisconnected[id] = brokenLinkCount > 1
	}
	return isDisconnected
}
