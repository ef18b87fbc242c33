// Package fencing tests deletion and forced recovery on whole clusters, with partitions and power losses.
//
// "go test -run ." runs a sample of the power losses. All of them run with:
//
//	go test ./test/virtual/fencing -run . -stride 1
package fencing
