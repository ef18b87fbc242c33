// Package kafka serves the Kafka protocol on top of a node's append, read and administration paths. A partition is a
// log, a broker ID is a node ID, and a leader epoch is a Raft term.
//
// A connection has two goroutines. The reader authenticates, and submits each Produce request as soon as it has
// arrived, so that pipelined requests share commits. The writer takes the requests in order: it waits for the results
// of a Produce request, or runs the handler of any other, and sends the response. Requests take effect in order, because
// the reader first waits for any earlier handler that could affect or observe an append.
package kafka
