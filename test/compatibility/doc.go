// Package compatibility checks that the current build opens the data directories of every release, whole.
//
// Each archive in testdata holds the directories of a three-node cluster whose nodes were killed, and what that cluster
// answered before. It has records with keys and headers, cursors, idempotency keys, a trimmed log with a sealed
// segment, a log with one replica, tokens, checkpoints, and WAL entries that no node had applied. From v0.4.0 on
// it also has key files, manifests, a group filter, compressed batches, producer timestamps, a recreated and a protected
// log, an expiring token, evicted records, and an encrypted backup that must restore into a new cluster.
//
// An archive is never changed after its release. Add one for each release that changes a disk format:
//
//	go test ./test/compatibility -run TestWriteArchive -write v0.4.0
package compatibility
