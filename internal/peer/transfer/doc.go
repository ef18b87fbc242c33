// Package transfer carries requests for stored data between nodes, for packages snapshot and fetcher.
//
// # Protocol
//
// A receiver writes one request to a pooled stream. The source answers with any number of chunks and notices, and then one
// reply of another kind, after which the stream is free for the next request. A transfer times out on lack of progress,
// never on duration, and a source that waits for its disk sends empty notices.
//
// Each end hashes a chunk once, and the transport adds no checksum to it. The source reads it with direct I/O into the
// buffer that it sends, and the receiver writes it with direct I/O from the buffer that it received it in. Both wait for
// their disk scheduler.
//
// # Sources
//
// All transfers of a node share what they know about the load, the rate and the failures of each source (selection.go).
//
// # Goroutines
//
// Each accepted stream has one goroutine, and each running transfer a second for its pipeline. One more watches the sources.
package transfer
