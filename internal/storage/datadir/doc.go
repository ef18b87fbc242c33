// Package datadir owns the top level of a node's data directory:
//
//	lock            held by the running process
//	identity.json   the disk ID and, after joining, the cluster ID and node ID
//	identity.stamp  the inode and ctime of identity.json, which a copied or restored directory fails to match
//	catalog         the copy of the catalog
//	node-DISKID/    the WAL and the logs
//
// Every file access goes through a vfs.FS.
package datadir
