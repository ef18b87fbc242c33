// Package promises is the independent check. It records what clients send and get through the Go client, plain gRPC, HTTP and
// Kafka, on secured node processes that evict their history to an S3 server, under overlapping faults and through the loss and
// restore of the cluster. It then checks that transcript against the documented promises.
//
// Package history checks order, durability, linearizability and cursors. The check files here add idempotency keys, conditions,
// batches, timestamps, seeks, lookups, retention, deletions, groups and restores.
//
// docs/fault-tests.md has the command, and journal/independent-check.md the promises that it does and does not cover.
package promises
