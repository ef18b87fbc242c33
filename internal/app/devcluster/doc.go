// Package devcluster runs a cluster of `weir serve` processes on loopback, for `weir dev`, `weir demo`
// and tests.
//
// It drives the nodes only as an operator would: through the binary's command line, signals and /readyz.
// One goroutine per process waits for it to exit. The methods of Cluster and Node are safe for concurrent
// use, but the caller must not start one node twice at the same time.
package devcluster
