// Package vfs is the interface through which weir reaches files, so that tests and "weir fault" can
// inject disk faults under the WAL, the store and snapshots alike.
//
// There are three implementations. OS uses the operating system. FaultFS wraps another FS and adds fsync
// delay, a rate limit, a full disk and power loss. MemFS keeps files in memory, injects errors and
// produces the state that a crash would leave.
//
// # Durability
//
// A file's contents and size are durable after File.Sync. A creation, rename or removal is durable after
// FS.SyncDirectory on the parent directory; syncing the file is not enough. FS.SyncAll does both for every
// file. After a failed sync the state of the unsynced data is unknown, and a second sync proves nothing.
//
// Every FS and File is safe for concurrent use. Errors match fs.ErrNotExist, fs.ErrExist, ErrNoSpace and
// ErrLocked under errors.Is.
package vfs
