// Package store keeps each log's records on disk, as an append-only stream of frames that is byte for
// byte the same on every replica.
//
// # Stream
//
// A frame holds one append and the hash of the previous frame, so its checksum is also the running hash
// of the stream. Every frame is verified whenever it is read: damage gives ErrCorrupt, never wrong bytes.
//
// The stream holds only committed data, so every frame that verifies is valid, whoever wrote it. A store
// may therefore extend beyond what its replica has applied, after a crash or during a snapshot transfer,
// and nothing is discarded to match a checkpoint. Write skips the frames that the store already has, and
// readers name the position up to which they may read.
//
// # Files
//
// All logs share one directory. The stream is cut into segments, whose names hold their start position,
// so opening a log reads nothing of its history. A segment has up to three files:
//
//	.seg  the frames
//	.blk  while the segment grows: an index block for about every 256 KiB of frames
//	.idx  once it is sealed: the same index, partitioned by key hash
//
// Both kinds of index are checksummed, and are rebuilt from the frames if they are missing or damaged. An
// .idx file is written only after its segment is durable, so Open trusts such a segment without reading
// it. An empty log has no files.
//
// # Durability
//
// Write does not sync. Store.Sync followed by Directory.Sync makes earlier writes durable, after which
// the caller may record an Extent in a checkpoint. RemoveBefore may run only once that is durable.
//
// # Concurrency
//
// All methods are safe for concurrent use. Reads wait for neither writes nor Sync, and Write does not
// wait for Sync.
package store
