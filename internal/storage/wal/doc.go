// Package wal is a node's write-ahead log: one sequence of records, shared by all replicas, that holds their
// entries, hard states and checkpoints, and a few node-level values.
//
// # Layout
//
// Each group commit writes one frame: a header, an identity and the records of whole batches, padded to a block
// boundary. The same write puts a trailer after it, with copies of the header and the identity.
// Frames fill segments, which are pre-written files that are recycled in first-in, first-out order. A file's
// name means nothing; the sequence number in its first frame says which segment it holds.
//
// # Invariants
//
//   - A block of a durable frame is never written again until its segment is retired, so a torn write
//     cannot damage acknowledged data.
//   - A frame is written only after the previous one is durable. An invalid frame that is followed by a valid
//     header is therefore corruption, and only the last frame can be torn. Close, and an idle period of
//     100 ms, write an empty frame so that the last real frame has a successor too.
//   - A segment is retired only after a durable frame declares that recovery starts later. Only the oldest
//     segment is retired, so a record that discards others (a truncation, a deletion) outlives them.
//   - An entry stays until it is overwritten, its log is deleted, or it is both released and covered by a
//     durable checkpoint. Live records in the oldest segment are copied forward when they pin too much.
//   - Space is allocated before it is used, so a full disk delays a batch and never fails it. Where an overwrite
//     needs space, as after a snapshot of the file system, the write is repeated until it has some.
//   - Any other failed write, and every failed fsync, fails the WAL for good and is never retried.
//
// # The last write
//
// An invalid last frame may be torn, or acknowledged and then damaged. Open reports one of four results (tail.go):
//
//   - Intact. That includes a frame with a sector that still has its earlier contents: its fsync never returned.
//     Those are known for the previous trailer, for the first block of the frame's own (former_blocks.go), and for
//     the extents that the file system reports as allocated and unwritten.
//   - Uncertain, if a copy of the identity is readable. Valid records, terms, votes, deletions and values are kept,
//     and a replica that lost entries or a snapshot gets a LogState.VoteFloor (salvage.go).
//   - Recovered.IsRollbackPossible, if something shows a loss of unknown extent: a last frame without a trailer, or
//     modification times that no recorded write explains (overwrite.go).
//   - ErrCorrupt, if a later frame or the end marker (end_marker.go) proves that frames are missing.
//
// The result is durable before Open returns, and the invalid frame stays on disk until then (resume.go).
//
// # Goroutines
//
// The writer (writer.go) owns the active segment and runs the callbacks. The allocator (pool.go) prepares spare
// segments. The reclaimer (reclaim.go) requests checkpoints and copies records forward. They share the index
// (index.go) with callers; no lock is held during I/O.
package wal
