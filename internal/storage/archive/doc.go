// Package archive keeps the records of replicas that a forced operation has removed from their logs.
//
// An archive is a manifest, ID.json, and a directory ID of store files. It is created in three steps, and a crash
// between them only makes the caller repeat Create:
//
//  1. The records that only the WAL holds are written to the directory.
//  2. The manifest is written.
//  3. The replica's store files are moved to the directory. The caller then deletes the replica.
//
// A manifest is never removed. It is the durable proof that its replica must not start again, so an archive
// without records has one too, and Delete leaves it. CopyUnlinked creates an archive without step 3.
package archive
