// Package iosched divides one disk among the kinds of I/O of a node. It is the only code that delays disk I/O.
//
// # Goal
//
// Appends wait for the WAL's group commits, and a disk serves its queue without regard to importance. The scheduler
// therefore keeps the disk's queue short, and holds the other requests where it can choose their order.
//
// # Grants
//
// A request has a Class and a size. It starts in one of two ways:
//
//   - On its class's minimum share. Every byte that the WAL writes earns each class a fixed number of bytes,
//     whatever the latency. Apply earns more than one, and more again as its backlog grows: it must write all that
//     the WAL does, and a starved apply reads the WAL back, which costs the disk even more. The classes that
//     restore redundancy also earn bytes with time.
//   - In the window, a limit on the bytes in flight that the classes divide by weighted fair queueing. The window is
//     also paced, because a throttled volume completes every request at once until its burst allowance is spent.
//
// One controller (window.go) sets the window from the latency of group commits against its baseline. The window has a
// minimum, so every request starts eventually. Requests of class WAL never wait.
//
// On a saturated disk (saturation.go), Apply gets only its minimum share. Scheduler.SetYield lowers that share while the
// node can hold what apply has not written, and can make the other classes yield too. On a degraded disk it also limits
// the bytes that each class has in flight, however they have started.
//
// A request of SubmitRead also starts, one at a time, beside a sync that takes many times as long as such reads do.
//
// # Nesting
//
// Apply is exempt from the limit on bytes in flight while it has no request in the window. The holder of a request may
// therefore wait for a request of class Apply. The holder of an Apply request must wait only for the disk. The other
// classes get that exemption once the window has been full for a control interval, so a hung request blocks none of them.
//
// # Limits
//
// The scheduler sees other processes only through the latency, and cannot split a syncfs. Small reads through the page
// cache do not pass through it, because most of them never reach the disk.
//
// A Scheduler has no goroutine and needs no Close. Its methods are safe for concurrent use.
package iosched
