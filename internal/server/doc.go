// Package server serves a node's client interfaces: gRPC, and HTTP with JSON, health checks, metrics and
// profiles.
//
// HTTP requests are transcoded and then dispatched in process to the gRPC handlers, through the same
// interceptor, so that the two interfaces cannot differ in rights, validation or errors.
//
// Any node accepts a unary call and forwards it, over at most one hop, to the log's leader. It abandons an
// attempt once the log has another leader. A write is sent again only if the previous attempt was certainly not
// proposed, or if it is an append with a producer, which the node lends. Streaming calls are not forwarded:
// they answer NOT_LEADER with the leader's address.
//
// An append stream has two goroutines. One receives batches and submits them to the node's shards. The
// other, the handler's own, sends the results that the shards have queued, and heartbeats. A shard never
// waits for a client: the receiving goroutine reserves room for each result before it submits the append.
package server
