// Package engine moves the committed entries of all replicas on a node into their stores, makes that
// durable with checkpoints, and serves reads and snapshots from the result.
//
// # Goroutines
//
// The calls that an event loop makes (Open, Submit, RequestCheckpoint, FinishInstall, Delete) take one
// mutex that is never held across I/O, and complete through callbacks. The work is done by:
//
//   - apply workers, which serve logs round robin, a bounded slice at a time, into the store's buffers;
//   - sync batches, each of which captures the state of some logs, and writes and syncs their segments;
//   - one committer, which writes the checkpoints of all synced logs as one WAL batch;
//   - one maintenance worker, which copies the files of a segment that a missing range has cut to one file, and builds the
//     key filters of groups of segments.
//
// A slow fsync therefore delays only checkpoints, and the other batches pass a hung one. Reads and
// snapshot transfers run on the caller's goroutine. Reads see an immutable view and take no lock of the log.
//
// # Invariants
//
//   - A checkpoint holds the index, term, configuration, sequencer state and stream extent of one applied
//     index, and reaches the WAL only after that extent is durable.
//   - Files are removed only after a durable WAL record has stopped referring to them.
//   - A segment is converted only after a durable checkpoint has the log's upgrade entry.
//   - Only a committed trim moves a log's first offset. The absence of local records never does.
//   - Only Evict, or a snapshot from a replica that has evicted, makes a store begin after that offset.
//   - Only the install of a tail adds a missing range, and never for an entry that the replica has acknowledged.
//   - No checkpoint is in flight while a snapshot is installed or a log is deleted.
//   - A failed fsync is never retried. It stops the engine through Options.OnFailure.
//   - A full disk stalls apply and checkpoints, and loses nothing. A committed trim still removes files.
package engine
