# A keyed append that was delayed across a raise of the window was stored twice

Found by reading `computeTimeLeft`. The network held a Go client's cancelled append, whose timeout was a minute. Another client stored its
key under a window of 1 s, the key expired, and the window was raised to an hour. The delayed append then arrived and was stored.

## Cause

A node compared the age of an append with the window at its arrival. The key was subject to every window since the append was sent.

## Fix

The leader gets the [send time](late-requests.md). It knows the window only since the start of its term or its last raise, so it allows an
earlier append the shortest window, 1 s. That also covers a new replica, and a node whose catalog has skipped or run ahead of the
former leader's window. A node that forwards a keyed unary append passes on its delay.

Rejected without an implementation: the times of changes in each node's catalog. A former leader may have used another window.

## Cost

- A keyed append that is over 1 s old, and older than the leader's term or the raise, gets busy. The Go client repeats it.
- A keyed unary append with `send_time` is forwarded by a unary call, and its age counts twice against its timeout.
- A leader or forwarding node of v0.2.0 keeps the bug.

## Tests

`TestKeyedAppendThatIsDelayedAcrossARaiseIsNotStoredAgain`, `TestUnaryKeyedAppendIsRefusedOnlyIfItWasSentBeforeARaise`.
