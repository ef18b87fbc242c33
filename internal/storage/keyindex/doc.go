// Package keyindex keeps the idempotency keys of one log on disk. journal/key-files.md has the layout and the measurements.
//
// A key file is immutable and covers a Range of offsets. For each hash it has the key with the highest offset in that
// range. A Set is the key files of one history of one log. Their ranges may overlap, because replicas merge at different times.
//
// # Invariants
//
//   - A key is reported absent only if undamaged files cover the required range without a gap, and only on the evidence of
//     sections whose checksums match. A checksum covers the log, the history, the range and the section's file offset.
//   - A file gets its name after its contents are durable, and a name is not used twice by one Set.
//   - A file is removed only by RemoveExpiredFiles or RemoveKeysFrom, or once durable files cover its range that have just been read and
//     verified in full. That holds for a damaged file too.
//
// Damage is known only in memory. After Open, a damaged file counts as coverage until a read or Verify finds it.
//
// # Resources
//
// A Set has no goroutine, and no open file between calls. It keeps the footers that it has read, and the block indexes and
// filters that SetResidency asks for and Options.MemoryBudget admits. Lookup reads through the page cache without waiting for the
// disk scheduler. The I/O of each method that takes an iosched.Class is direct and scheduled.
//
// All methods are safe for concurrent use. Only Compact waits for a running merge.
package keyindex
