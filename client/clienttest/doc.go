// Package clienttest runs an in-memory weir cluster for the tests of code that uses package client.
//
// Its nodes listen on loopback and speak the real protocol. They share one copy of each log, whose offsets,
// deduplication and conditions come from the production sequencer. There is no replication and no disk: a
// test moves leaders, freezes or disconnects nodes, and intercepts appends by hand.
package clienttest
