// Package progress checks P5 of docs/guarantees.md, and the status, while the fault of one node lasts.
//
// A seed selects that fault, and its timing relative to the restarts of the other nodes.
//
//	go test ./test/virtual/progress -run . -seeds 1000 -timeout 0
//	go test ./test/virtual/progress -run . -first-seed 123 -seeds 1 -count 20
package progress
