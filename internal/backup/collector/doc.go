// Package collector deletes the objects of a backup that no restore needs: tail objects once segment objects cover them, and
// deleted logs, expired records, former histories and old catalogs after the restore window.
//
// Invariants:
//   - An object is deleted only on the evidence of another one that the store has shown. An error or an absence never permits a
//     deletion. So two collectors at a time are harmless.
//   - Records are deleted only for a catalog that every node with a lease has reached, and a history only for the present one.
//   - Ages are by the clock of the store, or by a lower bound of it while the store takes no write. No clock decides about a record that its log retains.
//
// One goroutine owns a Collector.
package collector
