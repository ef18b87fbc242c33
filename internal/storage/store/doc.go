// Package store keeps each log's records on disk, as an append-only stream of frames that is byte for
// byte the same on every replica.
//
// # Stream
//
// A frame holds one append, or the header or seal of a segment, and the hash of the previous frame, so its checksum is also
// the running hash of the stream. Every frame is verified whenever it is read: damage gives ErrCorrupt, never wrong bytes.
// docs/storage-format.md has the byte layouts.
//
// In a file, each frame's hash is masked (salt.go), so that it verifies only where it belongs. A query therefore passes a
// hole, and fails only if its answer depends on it (holes.go). Files from before cluster version 4 have no masks until
// ConvertSegment, and their frames count only if the hash chain links them to a trusted hash (unmasked.go).
//
// The stream holds only committed data, so every frame that verifies is valid, whoever wrote it. A store
// may therefore extend beyond what its replica has applied, after a crash or during a snapshot transfer,
// and nothing is discarded to match a checkpoint. Write skips the frames that the store already has, and
// readers name the position up to which they may read. Frames beyond a hole stay in place too (beyond_end.go).
//
// A store that takes a tail skips a part of the stream (missing.go). A query that depends on that range gives ErrNotLocal,
// until fetched frames fill it from its end (piece.go).
//
// # Files
//
// All logs share one directory. The stream is cut into segments, whose names hold their start position and
// salt, so opening a log reads no frame of its history. A segment of version 2 begins at each header frame, and one of
// version 1 at a local size. It has up to three files:
//
//	.seg  the frames, followed by padding or by the old content of a reused file
//	.blk  until the .idx is durable: index blocks for all but its last few MiB, whose index is in memory
//	.idx  once it is sealed: the same index, partitioned by key hash; before that, possibly an import mark
//
// Both kinds of index are checksummed, are synced with the next batch, and are rebuilt once from the frames if they
// are missing or damaged. An .idx file is written only after the frames that it covers are durable, so Open trusts
// them unread. An empty log has no files, and a wholly evicted one has an empty .seg file (start_marker.go).
// The .seg file of a trimmed segment waits a few seconds as a .spare
// file for a new segment of the same log to reuse it. A log that receives a snapshot may also have a .keys file (key_file.go).
//
// Only the newest segments are in memory. The store's manifest lists the others (retired.go). Each group of those has a
// .filter file, by which a key lookup passes it with one read (group_filter.go).
//
// # Buffering and durability
//
// Write only copies frames to a buffer, where reads find them. Flushers write a buffer with direct I/O when it
// is large, or when all buffers together near their limit; at the limit Write waits. The disk scheduler paces
// the writes, the syncs and the large reads of clients; callers of Export, Import and Verify ask it themselves.
// Small reads of written frames go
// through the page cache. Large ones, exports and scrubs bypass it. Import writes before it returns, and large chunks
// straight from the caller's memory.
//
// SyncBatch.Sync followed by Directory.Sync makes earlier writes durable, after which the caller may record an
// Extent and its last block (see ReadLastBlock) in a checkpoint. RemoveBefore may run only once that is durable.
//
// # Concurrency
//
// All methods are safe for concurrent use. Reads wait for neither writes nor syncs, and Write does not wait for
// a sync.
package store
