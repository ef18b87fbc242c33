// Package fetcher gets the history of a log from whoever has it: voters, learners, listed holders and the object store. A source may itself lack
// ranges or have damage, so each request goes to one source after another, the cheapest first, and continues where the
// previous one stopped. Package transfer carries the requests.
//
//   - Missing ranges are filled in the background, those with the fewest copies first (filler.go).
//   - A query that the local store cannot answer is answered by a source, and copies no frames (query.go).
//   - A repair gets single chunks (chunk.go), and key files are opaque files (file.go).
//
// # Trust
//
// A fetched frame is stored only once the hash chain links it to a local one. Answers and files have no such link, so their
// requests name the source's replica, and a node answers only for that one. A replica of another history has another ID.
//
// # Compatibility
//
// A repair uses the request of v0.3.0. All others are sent only from cluster version 4 on.
package fetcher
