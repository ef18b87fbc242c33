// Package raft is weir's consensus core: one replica of one log, as a pure state machine with no
// goroutines, clock, I/O or global randomness. One goroutine owns a Raft.
//
// # Call order
//
// The driver feeds a batch of inputs (Step, Propose, OnDurable, Tick, peer events), calls Flush once so
// that the batch shares writes and messages, reads the getters (Role, CommitIndex, Recovery,
// ConfirmedReadRound), and arms a timer for NextDeadline.
//
// # Differences from the Raft dissertation
//
// There are no periodic heartbeats. A node-level failure detector reports suspected nodes and lost
// messages, and a timer runs only while a response is outstanding, so an idle log costs nothing. Such a timer
// is extended by Host.QueueDelay, and by Host.FsyncDelay if the response needs a write.
//
// A follower advertises credit and accepts only the prefix of an append that fits. A follower that is far
// behind is paused, and pulls a snapshot from any replica, outside this package.
//
// # Invariants
//
//   - A vote, a vote request and an append response leave the node only when the hard state is durable,
//     and a response reports only durable entries.
//   - A leader counts itself toward a commit only up to its durable index, and commits by counting only
//     entries of its own term.
//   - A leader counts a response only if its own log holds the reported (index, term). A snapshot from
//     another replica therefore never confirms a stale leader's entry.
//   - A follower commits only entries that it has matched against the current leader's log.
//   - A configuration takes effect when it is appended. A leader appends one only when the previous one
//     and the leader's first entry are committed, and every change of voters is joint.
//   - A change of voters leaves every committed record on a majority of them, and a member leaves the configuration
//     only once every voter has the records up to it; see history.go.
//   - A vote that may hide a lost entry counts only in a unanimous election; see ballots.go.
//   - No timeout affects safety, unless a disk is rolled back without a trace.
package raft
