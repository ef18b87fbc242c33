# Unary gRPC and HTTP at 40,000 appends/s

## Problem

A plain client calls any node, so two thirds of its appends are forwarded. Each was another unary gRPC call, which took 29% of the
servers' CPU time in a profile of HTTP. The p99 of HTTP was 36 ms, against a target of 20. With 6% steal it collapsed, and 54,000 of 600,000 appends missed:
every log with an append older than 100 ms polled its replicas for a new leader, which took another 6% and more on the nodes that answered.

## Changes

Single runs of 9 to 15 s on one 32-core machine, with at most 3% steal.

| | gRPC: µs per append; p99, ms | HTTP |
|---|---|---|
| Before (4f39688) | 334; 10.5 | 388; 35.9 |
| Concurrent appends share an append stream, no polling while it responds, and one copy less of a JSON body | 255; 7.4 and 269; 8.7 | 334; 18.6 and 347; 21.4 |
| `bench/features` keeps 1 GiB of untouched heap | | 337; 17.8 and 343; 12.7 |

The three changes of the second row were not measured apart.

A stream has one token, so the leader still checks rights and revocation. It opens at four concurrent appends, which is what it counts for
in the leader's limit on calls. Every retry, every large append and everything for a node of v0.1.0 is still a unary call.

**The last row changes the generator, not weir.** 72% of the appends above the p99 coincided with a lag of the generator, whose `net/http`
client caused two collections a second. `weir bench --protocol http` needs a higher `GOGC` for the same effect.

## Not kept

| Option | Result |
|---|---|
| Forwarding through the Go client | Not built. It orders the appends of a log under one producer, so one caller's failure would delay the others |
| Yielding before each request, for larger batches | 256 µs against 256, and 336 against 331 |
| 16 threads in each process | HTTP: 389 µs; 15.3 ms |

Half of what remains for HTTP is in the goroutines of `net/http`, and JSON is 8%. The three nodes and the generator keep 22 cores busy, so steal
decides the result: the p99 was 23 to 34 ms at 5 to 9%, one run at 5% missed 14,000 appends, and those at 30% and more missed a third and more.
