// Package catalog holds the cluster's metadata: nodes, logs, replica placement and access tokens.
//
// The package is pure. A State is immutable and may be shared between goroutines. It changes only by
// applying a Delta, which yields a new State whose Version is one higher. Deltas are the records of the
// log ids.CatalogLog, and the delta at offset N turns version N into version N+1, so a conditional
// append at the expected offset is a compare-and-swap on the whole catalog. Only the catalog's leader does that: it
// moves a delta from the version on which it was built to the newest, unless State.Rebase finds a conflict.
//
// Invariants:
//   - Node IDs, log IDs and a log's replica generations only increase and are never reused. An old State
//     can therefore tell "removed" from "not created yet"; see State.IsReplicaRemoved.
//   - A forced recovery of the catalog begins a new history; see State.HistoryID. Versions of different histories
//     are unrelated, and the new one skips the IDs that the former may still assign.
//   - A node hosts at most one replica of a log, counting retiring replicas.
//   - The catalog records which replicas a log should have. Which replicas vote is decided by the log's
//     own Raft configuration, and leaders are not recorded at all.
package catalog
