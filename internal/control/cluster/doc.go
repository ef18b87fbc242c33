// Package cluster makes a node a member of a cluster.
//
// It locks the data directory, opens the node, wires packages membership, catalogsync and reconciler, serves
// the calls of other nodes, and runs the controller while the node leads the catalog's log.
// None of this is on the data path: a node restarts and serves from its durable copy of
// the catalog while the catalog has no majority.
//
// Invariants:
//   - Only Init founds a cluster.
//   - A catalog version is durable before replicas are created or removed for it. Otherwise a restart
//     could create a removed replica again, empty, under an ID that has already voted.
//   - A disk that lost state never runs under its old node ID. It joins again in a new subdirectory, which takes
//     over the old store. The rest is deleted only once every log has replaced the old ID.
//   - The durable copy on each replica of the catalog includes every delta that its log has trimmed.
//
// One goroutine runs sessions, one per node ID. A session's goroutines each own one job; they share only
// the catalogsync.Cache and the node. All exported methods are goroutine-safe.
package cluster
