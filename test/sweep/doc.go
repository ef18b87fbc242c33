// Package sweep enumerates storage faults on whole clusters in virtual time: every kind of damage to every file of a
// stopped node, and a power loss before every write of a join, a rejoin, a deletion, a conversion and a forced recovery. After each,
// the cluster must become healthy by itself and hold every acknowledged append. A third sweep overwrites each block of a
// store with foreign content: no wrong record may be served, and every intact one must be readable.
//
// "go test -run ." runs a sample. All cases run with:
//
//	go test ./test/sweep -run . -stride 1
package sweep
