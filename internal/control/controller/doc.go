// Package controller decides which replicas and leaders move. It is pure: each round takes the time, the
// catalog and the nodes' reports, and returns a catalog delta and leadership transfers.
//
// It runs on the catalog's leader. Moves in progress are recorded in the catalog, so they survive a
// change of controller. Everything else is history that a new controller builds again, and without it a
// controller only waits longer before it acts.
//
// Reports and catalog versions arrive as differences, and a round examines only the logs that are awake; see
// dormant.go. Balancing also takes a bounded sample of the others.
//
// A move adds its new replicas as learners and removes the old ones only after the log has released them, which needs
// the history on every voter. A loan is a move that is expected to be undone. A log with no leader is never changed.
package controller
