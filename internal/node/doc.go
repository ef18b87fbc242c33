// Package node runs all replicas of one machine. It connects the pure state machines of package replica to the
// WAL, the transport, the failure detector, the apply engine and snapshot transfers.
//
// This package has the wiring and the lifecycle of replicas. Package shard drives those that run, and package
// reader serves reads. Neither imports this one.
//
// The methods of Node are safe for concurrent use.
package node
