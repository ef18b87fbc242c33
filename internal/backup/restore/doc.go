// Package restore decides what a backup can restore, and builds the first state of a restored log. It only reads objects.
//
// A restore has two steps. One node makes a Plan, and commits a catalog.Origin for each log. Each voter of that origin then
// builds the same checkpoint from the objects, writes the key files or copies those of another, and installs both like a snapshot. The earlier frames stay
// in the objects. A voter that is late gets a snapshot from the log's leader instead. journal/restore-in-place.md has the design.
package restore
