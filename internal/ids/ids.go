// Package ids defines the identifiers that every layer of weir shares. No identifier is ever reused.
package ids

import "fmt"

// NodeID identifies one node together with the contents of its data directory. A node that loses its
// disk joins again under a new NodeID. Zero means no node.
type NodeID uint32

// LogID identifies one log, which is one Raft group. A log that is deleted and created again under the
// same name has a new LogID. Zero means no log.
type LogID uint64

// CatalogLog is the log that stores the catalog. User logs have higher IDs.
const CatalogLog LogID = 1

// FirstSequence is the number of the first append of a producer's epoch, for the API and the sequencer alike.
const FirstSequence = 0

// ReplicaID identifies one member of one log's Raft group. The high 32 bits are the hosting node and the
// low 32 bits are a generation that the catalog increases for each replica that it adds to the log.
// Zero means no replica.
type ReplicaID uint64

// NewReplicaID returns the ID of the replica with the given generation on node.
func NewReplicaID(node NodeID, generation uint32) ReplicaID {
	return ReplicaID(node)<<32 | ReplicaID(generation)
}

// Node returns the node that hosts the replica.
func (r ReplicaID) Node() NodeID { return NodeID(r >> 32) }

// Generation returns the number that tells the replica from earlier replicas of the same log.
func (r ReplicaID) Generation() uint32 { return uint32(r) }

// String formats the ID as "node.generation".
func (r ReplicaID) String() string { return fmt.Sprintf("%d.%d", r.Node(), r.Generation()) }

// LogCounterBits is the number of low bits of a LogID that count a cluster's logs. All its user logs share the higher
// bits, which are zero in a cluster founded by v0.1.0.
const LogCounterBits = 32

// IsSameCluster reports whether two user logs belong to one cluster.
func IsSameCluster(a, b LogID) bool { return a>>LogCounterBits == b>>LogCounterBits }
