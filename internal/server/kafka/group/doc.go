// Package group serves Kafka's consumer groups by the classic protocol.
//
// A group's name selects one of a few internal logs, the group logs. The leader of that log is the group's
// coordinator, and stores the group's generation, members and assignments there. A committed offset is the cursor with
// the group's name in the partition's own log, so it does not depend on the coordinator.
//
// Invariants:
//   - A coordinator appends only at the offset up to which it has read its log, so a deposed one stores nothing.
//   - An assignment is stored before any member receives it.
//   - Every request is checked against a state that includes all that was stored when the request began.
//   - A commit obtains the cursor's fencing token first, checks its generation second, and updates the cursor with that
//     token third. However long it is delayed, it cannot overwrite a commit of a later generation.
//
// Clocks only decide when a member is removed. A group has no goroutine, clock or I/O, and belongs to the holder of its
// coordinator's lock. See journal/kafka-groups.md.
package group
