// Package health decides whether a node is healthy, degraded or failed. It compares the node's results with those of
// its peers, so that a cluster whose nodes are equally slow or equally distant has no degraded node.
//
// A node is degraded if replicating, persisting or applying takes it much longer than its peers. It reaches that
// verdict itself, from their reports and from the round trips to them, and publishes it in its Report. It then hands
// over its leaderships, and is the last choice as a leader or snapshot source.
//
// A peer has failed if it answers too late to hand over, or not at all. Each node reaches that verdict about its peers.
// The followers of a log replace a failed leader if a quorum of them agrees.
//
// A verdict affects only timing, never an answer. The package has no goroutine, clock or I/O.
package health
