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
