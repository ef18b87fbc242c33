// Package goruntime configures the Go heap of a node: its limit, the pace of garbage collection, and huge pages.
//
// Each append touches the state of another replica, so with 4 KiB pages most of those accesses also miss the TLB. A
// huge page avoids that, but its first access takes up to 10 ms in a virtual machine. The heap is therefore faulted
// in ahead of its growth and shrinks slowly. See journal/append-cpu.md.
package goruntime
