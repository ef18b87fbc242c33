// Package daemon runs one node process: it assembles the cluster member and its servers from the
// settings, sets the Go runtime's memory limit and thread count, and stops them in order.
//
// The listeners are bound before the data directory is opened, so that a port conflict changes nothing on
// disk. On a graceful stop, leadership moves to other nodes while the servers still answer, so that
// clients follow redirects and no append is interrupted.
package daemon
