// Package manifest lists the closed segments of one store in a file, so that a long history costs no memory and no work
// per checkpoint.
//
// The file has a header block, and then entries of a fixed size in stream order, each of which starts where the previous
// one ends. They are searched on disk. A checksum binds each entry to its log and its slot, so a damaged or misplaced one
// gives ErrInvalid. The entries are derived from the segments' files: the caller never needs to sync them, compares them with
// the files after Open, and rebuilds them after ErrInvalid.
//
// The entry of a missing range shrinks as fetched segments are inserted after it (insert.go).
//
// The header has the log's first offset, which is not derived. Only it tells a trimmed segment from a lost one, once the
// checkpoint is gone. docs/storage-format.md has the byte layout.
//
// A Manifest is not safe for concurrent use.
package manifest
