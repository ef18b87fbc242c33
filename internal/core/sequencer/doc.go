// Package sequencer decides what each committed entry means: it assigns offsets, drops duplicates,
// checks conditions, and executes the commands for cursors, settings, seals and retention. It also owns the entry payload format.
//
// The package is pure and deterministic. Replicas that feed it the same entries get the same results, so
// every limit that affects a result is a constant or comes from an entry, and every timeout is measured in log time.
//
// # Two states
//
// State runs at commit, ahead of apply, and is owned by the replica's goroutine. AppliedState follows it
// at the pace of apply, is owned by whoever applies the log, and is what a checkpoint holds. A checkpoint
// of State would be wrong: entries replayed after a restart would look like duplicates.
//
// Idempotency keys are too numerous for checkpoints. AppliedState.Apply hands each new Key to its caller,
// which stores it with the records and passes the stored keys to RestoreState. State holds only the recent keys,
// whose records retention never trims. The leader searches key files for the others; see key_files.go.
//
// # The upgrade entry
//
// A log's first CommandBeginHistory gives it Settings, segments, and keys with a creation time. The entries before it must
// have exactly the results and encoded states of v0.3.0. The files legacy_keys.go and legacy_marks.go exist only for those.
//
// # Log time
//
// A leader stamps each entry with its monotonic clock. Log time advances by the difference between
// consecutive stamps of one term, and not at all between terms. It therefore never runs faster than real
// time, whatever happens to wall clocks, and nothing expires early.
package sequencer
