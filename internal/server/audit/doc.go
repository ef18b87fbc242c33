// Package audit keeps a node's audit log: refusals, cursor rewinds and administrative changes.
//
// Each Kind has its own queue and its own two files, so no number of events of one kind delays or displaces another.
// A queue is written within flushInterval, and keeps its events while the disk fails.
//
// A change has two lines, its start and its result, of which a listing shows the later. Both also go to the nodes that hold
// copies, which keep them in files of their own. No caller waits longer than diskTimeout for a disk or a node.
//
// All types are safe for concurrent use, and a nil *Log records nothing. An idle Log has no timer.
package audit
