// Package entrycache bounds the entry payloads that the replicas of one shard keep in memory.
//
// The payloads stay in each replica's log, where no lookup is needed to find them. The cache only counts
// them and, when it is over its limit, asks the replicas to evict in turn, beginning with the one that has
// held payloads the longest and at first passing over those that hold less than the mean. A replica that keeps
// up drops its payloads as soon as they are applied and so leaves the queue; those at its head are stalled.
//
// Payloads that are not durable cannot be evicted. Package credit bounds those separately.
//
// One goroutine owns a Cache and its members. Only SizeBytes may be called by others.
package entrycache
