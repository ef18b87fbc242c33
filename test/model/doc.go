// Package model checks the rule for when a restarted replica may vote (docs/guarantees.md), by a breadth-first
// search of every state of a small Raft group. It shares no code with the product.
//
// A step is one replica's reaction to one message, with its write and its response. Any step may be delayed
// forever, which covers lost messages, partitions, pauses and crashes that leave the disk intact. Disk faults are steps
// too:
//
//   - A torn write: the power fails during a write, so no response is sent. It can hit any number of replicas.
//   - A damaged write: a replica's last write becomes unreadable after the response was sent.
//   - A rollback: the disk returns to any earlier state.
//
// A restarted replica cannot tell the first two apart. At any time, at most a minority has an unrepaired loss from the
// last two. An operator accepts every possible loss at once.
// The model has no membership changes or snapshots; test/sim covers those on the real code.
package model
