// Package blocking makes system calls that give up their goroutine's processor before they wait.
//
// While an ordinary call holds one, the Go runtime's monitor thread wakes every 70 µs to see whether to take it. Giving
// it up costs a few wake-ups instead, so it pays only for a long wait on a node that is otherwise idle meanwhile. See
// journal/io-uring.md.
package blocking
