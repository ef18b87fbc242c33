// Package budget divides a node's memory limit. Its table has every share, and Threshold is the one policy by which the
// holders of a share compete for it.
//
// The shares add up to less than the limit. Connections, calls and garbage come on top, so package node/memory shrinks
// those of kind Shrinkable when the heap fills nonetheless. See journal/memory-budget.md.
package budget
