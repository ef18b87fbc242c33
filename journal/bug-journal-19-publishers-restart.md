# journal-19: publishers that restart together miss their deadlines

Known from [the work on many publishers](many-publishers.md), where three quarters of the appends missed for over 20 s.

## Reproduction

Three processes with TLS, on one loaded machine, had 4,000 appends/s from 3,000 publishers. When all of those restarted, 19,954 appends missed
within 7 s, and none before or after (one run). In virtual time, the last of 3,000 publishers got its first acknowledgement after 4.0 s.

## Cause

A node accepts 200 TLS handshakes per second and thread, to protect its established clients. Each publisher connects to every node.
That limit alone explains the delay in virtual time, where computation is free. The rest was not examined.

## Fix

A node computes handshakes whenever it has CPU time, and a publisher needs one [entry node](entry-nodes.md) instead of every node. TLS session resumption would not help a new process.

## Tests

`TestPublishersThatStartTogetherMissNoAppend` had 151 misses in 600 first appends on nodes with one thread, and now has none. `test/virtual/publishers` counts the connections.

## At full size

On a quiet machine, 3,000 publishers restarted with TLS against six one-core nodes without a miss: twice at 9,000/s and once at 21,600/s with bc95e110, and twice at 21,600/s with [the fixes for overload](client-overload.md#at-full-size).
The p99 of that second was 455 to 788 ms, and 1,166 ms with 8% of steal. The generators were at most 135 ms late. The first node took 81 to 96% of its core in that second, against 45 to 75% before it, so it has little to spare.

No code was changed for this. The earlier misses were on shared machines, whose generators fell over a second behind. Cold starts still missed when CPU time was short: 772 appends beside 15,000 lookups/s, 25 with 3% of steal, and 22,632 with 26%.
