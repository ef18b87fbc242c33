// Package placement chooses the nodes for replicas and leaders. It is pure and deterministic.
//
// Nodes are arranged on a ring with their zones interleaved, and the replicas of one log stay within
// copysetSpan positions of each other. A node therefore shares logs with at most 2*copysetSpan peers at
// any cluster size, which bounds its connections and heartbeats. The criteria for a node are, in order:
// zone diversity, staying in the copyset, fewest replicas, and fewest logs shared with the other members.
package placement
