// Package restore decides what a backup can restore, and builds the first state of a restored log. It only reads objects.
//
// A restore has two steps. One node makes a Plan, and commits a catalog.Origin for each log. Each voter of that origin then
// builds the same checkpoint from the objects, copies the frames, and installs both like a snapshot. The log elects a leader
// as soon as one of them has, and a voter that is late gets a snapshot from that leader instead.
package restore
