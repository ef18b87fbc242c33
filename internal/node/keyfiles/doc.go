// Package keyfiles maintains the key files of a node's replicas, and is their replica.KeyFiles.
//
// Each replica has a directory of its own, so a file never outlives the history that it belongs to. A replica writes each file from
// the keys in its memory. It gets a range that it has missed, or whose file is damaged, from a peer, from its own records or from the backup.
//
// # Goroutines
//
// An idle log has none, and no open file. Each kind of work on a log is a job with at most one goroutine, and takes one of the node's
// slots for that kind. So a long merge or fetch delays no write, and no write delays a search.
//
// # Invariants
//
//   - A replica's files hold only keys of its own history. Log.AcceptLoss removes those beyond the end of a forced recovery.
//   - Only Log.AcceptLoss writes a file that may lack a live key of its range.
//   - Memory is bounded by Config.FilterBytes and Config.QueueBytes. A write that does not fit becomes a missing range.
package keyfiles
