// Package cpusched decides when a node spends CPU time on its clients. It is the only code that delays client work for
// lack of CPU time.
//
// Go's scheduler has no priorities: once thousands of goroutines are runnable, a heartbeat waits behind all of them. A
// goroutine that is about to work for a client therefore first calls Scheduler.Acquire with an estimate of its cost.
// The scheduler grants about a millisecond of such work at a time, and only while the run queue is short. Everything
// that does not call it (heartbeats, votes, replication, the event loop, apply) thus waits for a few milliseconds, and the
// requests that the node cannot serve yet stay in their sockets, where they accumulate into larger and cheaper batches.
//
// A minor share of the cores is granted even if that queue is long, so that background work cannot starve the clients. It falls
// as goroutines queue up.
//
// The classes divide the granted time by weight, and the tenants of a class divide its time equally. The scheduler
// refuses nothing. It returns how long the work has waited, from which its callers decide.
//
// journal/client-cpu.md has the measurements, and the designs that lost.
package cpusched
