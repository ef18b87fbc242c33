// Package rpc holds a node's gRPC connections to other nodes, and calls many of them at a bounded rate. Everything in it
// is goroutine-safe.
package rpc
