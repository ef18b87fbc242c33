// Package budget divides a node's memory limit. Its table has every share, and Threshold is the one policy by which the
// holders of a share compete for it.
//
// The shares add up to more than the limit, because few of them fill at the same time. When too many do, package
// node/memory shrinks those of kind Shrinkable. See journal/memory-budget.md.
package budget
