// Package placement chooses the nodes for replicas and leaders. It is pure and deterministic.
//
// Two nodes are peers if they share a log. Nodes form groups of groupSize across the zones, and a log stays within one
// group, so a node has five peers at any cluster size and their messages share packets. Balancing moves whole logs
// between groups.
//
// Where replica counts would otherwise be uneven, as beside a lost node or an incomplete group, a log borrows a node
// from a nearby group. The groups are arranged on a ring, and nodes of different groups become peers only within
// copysetSpan positions of each other, which bounds a node's peers near targetPeerCount.
//
// The criteria for a node are, in order: zone diversity, needing no excess peer, lowest cost (utilisation by replica
// count and load, plus the cost of borrowing), and fewest logs shared with the other members. A choice examines the
// neighbours of one member, and the whole ring only if none of them satisfies the first two criteria.
package placement
