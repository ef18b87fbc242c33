// Package credit holds the limits of a node and the arithmetic that shares them among its replicas.
//
// A Pool belongs to a node and is safe for concurrent use. Each replica has an Account in it, owned by the
// goroutine that drives the replica. Nothing is reserved per replica. Instead a replica may hold only a
// multiple of what is still free (a dynamic threshold, as in the shared buffer of a network switch), so
// the largest holders are refused first and there is always room for a replica that holds little.
//
// A replica's own backlog limit is exact. The node's limits are checked and charged in two steps, so
// concurrent shards can each exceed them by one message.
package credit
