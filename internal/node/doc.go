// Package node runs all replicas of one machine. It connects the pure state machines of package replica to the
// WAL, the transport, the failure detector, the apply engine and snapshot transfers.
//
// # Shards
//
// Each replica belongs to one shard, chosen by its log ID. A shard is one goroutine, and no other goroutine
// touches its replicas. Everything reaches a shard through its inbox. One iteration of its event loop takes the
// whole inbox, steps the replicas, and then emits at most one frame per peer and lane, one WAL batch, and one
// call per append sink. The batches therefore grow with the load, and the cost per append falls.
//
// A shard never blocks on disk, network or apply. Reads of the store and of the WAL run on the goroutine of the
// caller or on a loader goroutine.
//
// # Bounds
//
// Queued appends beyond a shard's limit get busy. Queued entries from peers beyond the limit stall that peer's
// replication lane, but not its control lane. Reads share one memory budget and wait for it.
//
// The methods of Node are safe for concurrent use.
package node
