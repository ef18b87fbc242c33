// Package client is the Go client of weir.
//
//	c, err := client.New([]string{"127.0.0.1:7400"})
//	if err != nil { ... }
//	defer c.Close()
//	result, err := c.Append(ctx, "payments", client.Record{Value: payload})
//
// A Client is safe for concurrent use, and one is enough for a process. It finds each log's leader, batches
// the appends of all logs into one stream per node, or to one entry node in a cluster with many clients, and
// retries inside the deadline. A retry never stores a second copy, and the appends that are stored keep the
// order in which they were submitted to their log.
// A failed append does not stop later ones.
//
// # Outcomes
//
// An append that fails with ErrTimeout may or may not be stored. An append that fails with any other
// error is not stored and never will be. To repeat an append after ErrTimeout, or from another process,
// give it an idempotency key.
//
// # Structure
//
// A producer (one per log) numbers appends and owns their retries. A route (one per log) tracks the
// presumed leader. A node (one per address) uses one session at a time: a connection with an append stream, direct or
// through another node, whose responses decide whether the node is usable for any call. Locks are taken in that order:
// producer, route, session, and last an append's batchMutex. Callbacks run with no lock held.
//
// entry.go chooses the entry node and its standby. A lone append with an idempotency key has no number (unnumbered.go).
package client
