// Package snapshot brings a replica up to date by pulling the bytes that it lacks from another replica.
//
// # Protocol
//
// A log's state is a byte stream that is identical on all replicas, so a transfer has no state apart from
// the receiver's position. The receiver sends that position; the source answers with chunks for about one
// second, and the receiver asks again, the same source or another. No restart, partition or change of
// leader therefore discards verified bytes. The source follows the moving end of its stream. Once the
// remainder is small it fixes a checkpoint, sends the bytes up to it and then the checkpoint, which the
// receiver installs. Package transfer carries the requests and the chunks.
//
// If the request allows a tail, the source sends only the records that the receiver has acknowledged, and then its newest
// checkpoint with the live keys. The rest becomes a missing range, for package fetcher. Following the end is thus left to
// the replicas that must be whole: the catalog's, restricted ones, and those of logs below cluster version 4.
//
// # Scheduling
//
// A fixed number of recoveries transfer at once, in turns. A recovery gives up its
// transfer slot before it installs, so thousands of small recoveries wait for the same fsyncs. Urgent
// recoveries have their own slots. The disk scheduler of each end paces the reads and writes of the others.
//
// # Goroutines
//
// Each recovery has one goroutine. At most one goroutine imports into a log at a time. Manager.mutex guards all shared state
// and is never held across I/O, so shards may call StartRecovery, CancelRecovery and Progress from their event loops.
package snapshot
