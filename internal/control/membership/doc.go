// Package membership owns a node's identity: it founds a cluster, joins one, and admits other nodes. The catalog's
// copy is durable before an identity that refers to it.
package membership
