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

## Batching callers that state nothing

The Go client's appends became cheaper with [batch periods](batch-periods.md), and these did not: a node batches only for open-loop publishers, and a plain client does not say what it is.
Single runs at 12,000/s on three nodes that share three cores:

| Each added to the row above | gRPC: µs per append; p50, ms | HTTP |
|---|---|---|
| Before | 210; 2.1 | 229; 7.0 (already short of CPU time) |
| The appends count as open loop, and forwarding waits for the leader's period | 175; 6.7 | 209; 7.2 |
| The node reads a gRPC connection once per period | 135; 7.0 | |
| All of it behind the trials below, with `jx` for the usual JSON body, one timer less, and raw socket calls for HTTP | 156; 7.4 | 193; 6.6 |

Decoding fell from 8.0 to 3.3% of the HTTP profile, and encoding from 2.1% to nothing. gRPC already had generated codecs and stream workers.

| Telling an open loop | Verdict |
|---|---|
| A header | Not built. No existing program would gain. |
| The client's rule, on the node: do requests follow responses? | Not built. The network and the caller's own work spread a closed loop's requests over the period. |
| The number of calls in progress | Not built. 40,000/s at 2.5 ms look like 100 callers that wait. |
| **Try the other mode for 400 ms, and compare the rates** | Kept. It measures the harm itself. Nodes begin their trials together, by the wall clock. |

An open loop is tried every 8 s, and a closed one every 32 s. Fewer than four concurrent calls are never tried, so a lone caller is not delayed.

On three nodes of six cores at 40,000/s, 3e18fcbb alternated with ffa0747 three times. One run of ffa0747 had 30% of steal, and is left out.

| µs per append | ffa0747 | 3e18fcbb | Target |
|---|---|---|---|
| Go client | 101, 105 | 57, 68, 80 | |
| A tailing reader adds | 37, 40 | 10, 17, 24 | |
| Unary gRPC | 264, 264 | 135, 141, 152 | 133 |
| HTTP | 323, 325 | 259, 261, 308 | 161 |

gRPC's median rose from 2.5 to 8 ms, and its p99 from 7 to 21 to 25 ms. In the run with 308 µs a trial had mistaken HTTP for a closed loop, probably for a pause of the generator, so two trials must now agree.
The reader gained from batch periods alone.

What remains for HTTP is flat. Half of the profile is on the connections' goroutines: 15% in `net/http` itself, 9% in the gateway around the call, and 9% in the call. A route beside the gateway would save at most those 9%.
Reading HTTP connections once per period, as for gRPC, gained nothing: 188, 200 and 225 µs against 188, 197 and 216.

## Stream workers

An append stream keeps its worker, so beside 256 publishers every unary call starts on a new stack. Copying stacks was 9.4% of a node that served 2,500 key lookups/s. A read now grows its stack once,
while it has few frames, which left 5.3%.

## Independent test

A checker sent 140,000 open-loop gRPC and HTTP appends to three real nodes with TLS, during resets, freezes, kills, a power loss, network delay and a slow disk. A tenth had a deadline of 1 to 15 ms, a cancellation,
a token without the right, or one above its rate limit. Each acknowledged append was stored once at its offset and in real-time order, and no refused one was stored. The checker reported results that were falsified on purpose.

The JSON decoders agreed on 11.8 million bodies: all sequences of up to four tokens at six positions, and damaged base64 of up to 400 bytes. 872,000 of them took the fast path. Its base64 code for arm64 was not run.
