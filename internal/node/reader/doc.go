// Package reader serves reads and key lookups. It merges the store with a replica's committed, unapplied entries, so
// that no read waits for apply. Other nodes answer for the ranges that the store lacks or finds damaged.
// Disk reads run on the caller's goroutine. They share one memory budget and wait for it.
package reader
