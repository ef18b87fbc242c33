// Package reconciler makes a node's replicas and peers match the catalog. A catalog version is durable before
// replicas are created or removed for it, and replicas that a forced operation removed are archived.
package reconciler
