# The client's paths, and the publishers' side of the status

All figures are from `test/virtual/paths`, in virtual time, one run each. "Before" is the parent of 0cc671c.

## The problem

The client left a leader only through two timers: 500 ms of silence, or 1 s without a result. Both are longer than the 400 ms
that a whole failover may take, and neither ends while a slow leader still answers. If only the client's link to the leader
failed, every follower redirected it back to that link. The status knew nothing of any of this.

## Learning of a new leader

| Option | Verdict |
|---|---|
| Shorter timers | Not built. A slow fsync would resend everything in flight, when the cluster can least afford it. |
| Poll the followers for overdue logs | Not built. Under overload every log of every publisher is overdue. |
| The new leader names the log on all its append streams | Chosen. A healthy cluster sends nothing, and a client resends only after a real election. |

A client of one log has no session with the followers. It opens them when a call is overdue, and a new stream gets the
notices of the last 2 s. Notices have no term: a node sends one only while it still leads, and a late one costs a redirect.

Forwarding nodes already polled, but each round waited 200 ms for the frozen node and then paused for 100 ms. Each replica is now polled
by itself every 25 ms, and the calls of one log share the poll.

Time from the election to the answer, for a frozen, powerless or isolated leader. Elections took about 660 ms on both sides, which
hid the 500 ms timer; with a faster election the old figures grow.

| Call | Before | After | From |
|---|---|---|---|
| Append | 4 to 97 ms | 6 to 11 ms | Notices |
| Read | 108 to 345 ms | 6 to 33 ms | Notices |
| Tail | 61 to 79 ms | 10 to 43 ms | Notices |
| Forwarded by a follower | 65 to 71 ms | 29 to 34 ms | Polling |
| Forwarded by another node | 266 to 272 ms | 30 to 35 ms | Polling |

With elections of about 250 ms, and also for a leader with 550 ms of delay, the longest wait in 12 runs is 265 ms for the client's calls
and 298 ms for forwarded ones. A route lookup that met a frozen node still took 572 ms, so it now ends when its session is late.

## Going through another node

Forwarding stream appends one by one would need a second implementation of ordering, send times and memory limits, and a third for
tails. A tunnel of bytes needs none: a session is the same with another dialer, and the relay sees only TLS records.

One rule chooses the path. A probe travels behind the appends, so its delay covers latency, bandwidth and loss alike. If it is 150 ms
late, or the session is relayed, a second session tries another path and replaces the first if it passes.

One log at 200 appends/s of 1 KiB, with a fault of 6 s on the client's link to the leader:

| Fault | Misses before | Misses after | Longest append after |
|---|---|---|---|
| Cut | 973 | 0 | 248 ms |
| Refused | 810 | 0 | 2 ms |
| 550 ms each way | 905 | 0 | 248 ms |
| A tenth of the bandwidth | 832 | 0 | 243 ms |
| 20% loss | 233 | 0 | 415 ms |

The median is 0.9 ms directly, 1.1 ms through the relay, and 0.9 ms again after the link has healed.

The danger is a change of path that cannot help, because an idle connection always looks faster than a loaded one.

- The trial carries as many bytes as the node was recently sent. The first version sent them in one probe, and let that count decay while
  the appends were still unanswered. With 600 KB a second over an interface of 1 MB/s, the median append took 1,123 ms and the longest 1,998.
  With probes that double from 16 KiB, and no decay while an append is overdue, they take 602 and 1,550 ms. The two were not measured apart.
- A node says when it is overloaded or has paused the connection, and that time does not count against the path. Virtual time has no CPU
  overload, so this is reasoned and not measured.
- Trials measure only the upstream rate. If a relayed session is late too, the threshold doubles, so a long download finishes.

A session at first stayed late until its next probe, which an unused session never sent, and the search for a leader skipped it even for dead
nodes. An append then failed for 30 s. Lateness now ends when the session is idle, and counts only beside a timely replica.

Found on the way: at 100 KB/s a large read never finished. The heartbeat waited behind the response, and the client took that for
silence. Any received byte now counts.

## Status

A server sees neither an append that was never sent nor one that waited in the network, so the Go client counts its own outcomes: one
atomic addition per append, and one call a second to any node. Reports on the append streams were rejected, because the stream to a slow
node is the one that cannot carry them. Nodes keep 5 s of reports, which the status call merges. Percentiles cannot be merged,
so a report has a histogram, with eight buckets per doubling. HdrHistogram would need a lock on the append path.

A client that reaches no node at all stays invisible. So do the reports that a node held when it failed.

A status call can take seconds on a large cluster, so its timeout cannot detect a hung node. The page asks `/healthz` every second instead.
