// Package datadir owns the top level of a node's data directory:
//
//	lock              held by the running process
//	identity.json     the disk ID and, after joining, the cluster ID and node ID
//	identity.stamp    the inodes and change times of identity.json and the WAL's files
//	clean-stop        the WAL position of a clean stop; it exists only until the next start
//	catalog           the copy of the catalog
//	catalog.changes   the changes since catalog was written, if it is large
//	catalog.previous  the former catalog, from which a node finds its peers if catalog is damaged
//	catalog.upgrade   the last catalog before the cluster version rose, for removed nodes with an older program
//	node-DISKID/      the WAL and the logs
//	audit/            the files of package audit
//
// It also decides whether the WAL may have been put back from a copy. A restore can reproduce a file's content, inode
// number and modification time, but neither its change time nor its birth time:
//
//   - clean-stop records its own inode and birth time, and is removed before the node acknowledges anything. If it
//     matches itself, it is from the last stop, and a WAL at its position is complete whatever the change times say.
//   - Otherwise each file must be unchanged since identity.stamp, or have been changed last by a plain write, which
//     sets the modification time and the change time to the same value. A restore either sets the modification time
//     back, or rewrites the files that the node never writes again, or puts back an earlier identity.stamp, which
//     also records its own inode and birth time. A file that is allocated and not yet written is exempt.
//
// Every file access goes through a vfs.FS.
package datadir
