// Package objectsource answers for the records of a log from the objects of a backup. It is the fetcher's last source, and
// the only one for evicted records. journal/tiering.md has the design.
//
// A node remembers nothing about a log's objects. A listing finds the object of an offset, a byte or a time (location.go), its
// index finds a block of 1 MiB, and one cache of a fixed size has the recent results of both, and the blocks (blocks.go).
//
// Invariants:
//   - Each frame is verified against the hash chain of its object, and only objects of a Location are read, up to its end.
//   - An answer covers only offsets whose objects were found without a gap. So a lost object gives an error, never a skip
//     or an absent key.
//
// All methods are safe for concurrent use.
package objectsource
