// Package bucket defines the objects of one cluster's backup: their names and contents, and how a log is read from them.
// docs/storage-format.md has the layout, and journal/backup.md the reasons.
//
// A Range is a part of one log's stream, with the checkpoint of its end unless more of the same upload follows. A tail
// object has ranges of many logs, and a segment object has one. Catalog objects have the whole catalog.
//
// Invariants:
//   - Objects hold only committed state, so each one is valid by itself, whoever wrote it and whatever became of its upload.
//   - The ranges of one History are parts of one stream, so they may overlap. The hash chain verifies each read.
//   - Every name ends with a random number, and never has other content.
//
// All methods are safe for concurrent use, except those of Builder.
package bucket
