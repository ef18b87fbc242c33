# blocked-panic: a node that panics while its stderr is full hangs (open)

**Found by** the review of the [log output](client-cpu.md#log-output). **Test:** `TestPanicEndsAProcessWhoseStderrIsFull`, an expected failure.

**Cause.** The Go runtime stops all goroutines and then writes the trace to descriptor 2, in many small blocking writes that it never repeats. No Go code is left to time them out.

These fixes were considered, and none was built.

| Option | Why not |
|---|---|
| A non-blocking descriptor 2 | A slow reader loses the parts of a long trace that exceed its buffer. Other processes share the flag, and systemd's socket cannot be opened again to get a private one |
| `debug.SetCrashOutput` | The runtime writes to descriptor 2 first |
| A pipe that the log queue drains | The goroutine that drains it has stopped |
| A child process that drains it | In a container it ends with the node, before it has passed on the trace |
| A kernel timer that a goroutine postpones | It also kills a node that is paused or starved |
| Descriptor 2 on `/dev/null` while the log queue is blocked | The trace is lost, and one that itself fills the pipe still hangs |

A file in the data directory as descriptor 2, which the next start copies to stderr, would neither hang nor truncate. But a supervisor's log would then lack the trace of a node that does not start again.
