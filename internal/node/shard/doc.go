// Package shard drives the running replicas of a node. It reaches the rest of the node only through Services.
//
// Each replica belongs to one shard, chosen by its log ID. Everything reaches a shard through its inbox, and only
// the event loop touches its replicas. One iteration of the loop takes the inboxes, steps the replicas, and then
// emits one frame per peer and lane, the WAL batches, and one call per append sink. The batches therefore grow
// with the load, and the cost per append falls. An iteration with much work runs the shards concurrently, each
// with frames of its own.
//
// Under load, proposals and replication messages wait for the next cycle (load_meter.go, cycle.go). A cycle reads the
// peers' sockets itself.
//
// One goroutine at a time owns the loop. A goroutine that delivers a few inputs to an idle loop (a client's
// stream, a peer's replication lane, the WAL's writer) runs the iteration itself, which saves a wake-up. All other
// iterations run on the loop's goroutine. "A shard's goroutine" means the one that runs it in this iteration.
//
// A shard never blocks on disk, network or apply. Reads of the store and of the WAL run on the goroutine of the
// caller or on a loader goroutine.
//
// # Bounds
//
// Queued appends beyond a shard's limit get busy. Queued entries from peers beyond the limit stall that peer's
// replication lane, but not its control lane. A cycle's own reads have a limit per peer instead. Link resets and
// suspicions merge per peer, and reach a bounded number of replicas in each iteration.
package shard
