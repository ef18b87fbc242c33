// Package clusterv1 is the gRPC protocol that weir nodes use among themselves for membership, the
// catalog and the controller. Clients have no use for it.
package clusterv1
