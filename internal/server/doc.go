// Package server serves a node's client interfaces: gRPC, and HTTP with JSON, health checks, metrics and
// profiles.
//
// HTTP requests are transcoded and then dispatched in process to the gRPC handlers, through the same
// interceptor, so that the two interfaces cannot differ in rights, validation or errors.
//
// Any node accepts a unary call, which package forward runs on the log's leader. Any node also serves Tail. An append
// stream answers NOT_LEADER with the leader's address instead, and so does Tail on a connection that has one. Only a
// stream that uses the node as its entry node is forwarded, by package entry.
//
// An append stream has two goroutines. One receives batches and submits them to the node's shards. The
// other, the handler's own, sends the results that the shards have queued, and heartbeats. A shard never
// waits for a client: the receiving goroutine reserves room for each result before it submits the append.
// A framed stream is received on the goroutine that reads its socket, and a shard writes a few results to it itself.
package server
