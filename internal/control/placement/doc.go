// Package placement chooses the nodes for replicas and leaders. It is pure and deterministic.
//
// Two nodes are peers if they share a log. A node has about targetPeerCount peers at any cluster size, which
// bounds its connections and heartbeats. Nodes are arranged on a ring with their zones interleaved, and become
// peers only within copysetSpan positions of each other. Peers stay usable when the ring changes.
//
// The criteria for a node are, in order: zone diversity, needing no excess peer, lowest utilisation by replica
// count and load, and fewest logs shared with the other members. A choice examines the neighbours of one member,
// and the whole ring only if none of them satisfies the first two criteria.
package placement
