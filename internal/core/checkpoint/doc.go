// Package checkpoint defines the data that a replica exchanges with storage: the committed entries to apply, and the
// checkpoint that results from them. It lets the storage engine and snapshot transfers work without package replica.
package checkpoint
