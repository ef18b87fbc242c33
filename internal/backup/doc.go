// Package backup keeps a continuous copy of a cluster in an object store, and restores logs from one. Package bucket defines
// the objects, package restore reads them, and package collector deletes them.
// journal/backup.md has the design.
//
// Each node uploads the logs that it leads. Every tailInterval their new frames and checkpoints go into one tail object. Once
// a log has much or old data in tail objects, the same frames go into segment objects of its own. An entry of the log records
// how far each kind reaches. The catalog's leader also uploads the catalog, and deletes the objects that are not needed.
//
// Invariants:
//   - Only applied state is uploaded, and an upload begins at the end of an acknowledged one. So a change of leaders can cause
//     an overlap, but no gap. The exception is a detachedTail, which no mark counts until its gap is closed.
//   - A segment object with a checkpoint follows the acknowledgement of all before it. The others are put concurrently.
//   - Retention removes only records that segment objects have; see sequencer.Policy.WaitsForUploads.
//   - Nothing is written before the store has the catalog's identity, the keyring has the backup's key, and a probe has passed.
//   - No other package waits for this one, except for a restore.
//
// Service.Run owns all goroutines. The methods of Service are safe for concurrent use.
package backup
