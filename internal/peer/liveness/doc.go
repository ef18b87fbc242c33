// Package liveness decides which peer nodes are usable, from heartbeats between node pairs. An idle log
// therefore costs no messages and no timer. A suspicion affects only timing: no answer depends on it.
//
// # Evidence
//
// Every interval a node sends a heartbeat on each lane to each peer. The one on the replication lane measures the
// round trip, which the monitor passes to a health.Classifier. The one on the control lane carries
// the node's health.Report and echoes, per lane, a counter of what it has received from that peer. A peer is alive
// while, on both lanes, bytes arrive from it and its echo changes. So both ends notice a one-way partition,
// and a dead replication connection beside a live control connection. A lane whose echo stops is dialed
// again, on the replication lane before the peer is suspected. A peer is also suspected as soon as its port
// refuses connections, and while it reports a stuck shard. Echoes are not judged while
// the local node is too busy to read them.
//
// # Time
//
// Silence is measured in the time that this process has been running: one step of the detector counts for
// at most one interval. A process that resumes after SIGSTOP or a VM pause thus gives its peers nearly the
// whole timeout to answer. A heartbeat carries no verdict about its receiver, so the heartbeats that queued
// up during the pause cannot mislead it either.
//
// # Goroutines
//
// The detector is a pure state machine. A Monitor drives it from one goroutine, which also runs the
// callbacks. The methods of Monitor are safe for concurrent use and take no lock.
package liveness
