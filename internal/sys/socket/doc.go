// Package socket holds the system calls on sockets: the statistics of a TCP connection, and reads and writes of
// non-blocking sockets that do not tell the Go runtime of the call.
//
// An ordinary call in an idle process first wakes the runtime's monitor thread, which then polls every 20 µs. That was
// a third of an idle node's CPU time, and delayed each hop of a lone append. These calls cannot wait for the network,
// so the runtime loses nothing but the chance to preempt a copy. See journal/append-latency.md.
package socket
