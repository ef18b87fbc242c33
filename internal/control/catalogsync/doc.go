// Package catalogsync holds a node's newest catalog in memory, and reads and changes the catalog through its leader.
// The position of a Cache never decreases.
package catalogsync
