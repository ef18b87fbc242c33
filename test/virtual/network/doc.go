// Package network simulates TCP between named hosts, for use under testing/synctest.
//
// A connection is two pipes. Each pipe delivers its bytes in order, holds at most Network.BufferBytes, and is subject
// to the Conditions of its directed link and of its two hosts. Connections that share a limited rate take turns.
//
// It differs from the kernel's TCP in three ways. There is no congestion control, so loss adds delay but lowers no
// rate. Acknowledgements are never lost, so an established connection still works in one direction while the other is
// blocked. Retransmission never gives up, so only the application's own timeouts end a blocked connection.
//
// One mutex guards all state, and no goroutine runs between calls. Every method is goroutine-safe.
package network
