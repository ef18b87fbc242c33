// Package replica joins consensus, flow control and the sequencer into one member of one log.
//
// A Replica is pure: it has no goroutine, clock or I/O, and acts only through its Host. One goroutine, a
// shard of a node or the simulator, drives it: any number of inputs, then Flush, then NextDeadline.
//
// # Indexes
//
//	compacted <= checkpoint <= applied <= sequenced <= commit <= last
//
// An append is acknowledged when it is sequenced, which needs neither apply nor the leader's own disk. Apply
// gets the entries that are both sequenced and locally durable. The backlog is the client entries in
// (checkpoint, last], and never exceeds credit.Limits.ReplicaBacklog.
//
// # Policies
//
//   - admission.go: which appends a leader proposes, delays or refuses.
//   - apply.go: when entries are applied, checkpointed, evicted and compacted.
//   - leadership.go: when a slow leader hands over.
//   - membership.go: how voters are replaced.
//   - history.go: when a replica may vote without the old records.
//   - maintenance.go: when a leader proposes trims, seals and key expiry.
//   - key_files.go, key_search.go: when idempotency keys move to files, and when a leader searches those.
//   - settings.go: when a leader proposes its settings and the upgrade entry.
//   - full_disks.go: how a trim or a change of voters passes appends that a full disk refuses.
//   - credit.go: how much a follower accepts.
//   - recovery.go: snapshot requests and installation.
//   - import.go: when a follower pulls snapshots in place of a slow apply.
//   - slow_disks.go: whether a leader's commits wait for a degraded disk.
//   - throttle.go: the optional limit on writers during a long transfer.
package replica
