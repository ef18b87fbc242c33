// Package audit keeps a node's audit log: refusals, cursor rewinds and administrative changes.
//
// Each Kind has its own queue and its own two files, so no number of events of one kind delays or displaces another.
// Record touches no disk. A queue is written within flushInterval, and keeps its events while the disk fails.
//
// All types are safe for concurrent use, and a nil *Log records nothing. An idle Log has no goroutine and no timer.
package audit
