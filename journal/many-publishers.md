# Many publishers: restarts, stalls and reconnection storms

The machines are those of [framed-stream.md](framed-stream.md), with four generators where stated. Each figure is one run.

## Problem

With 300 publishers, a few seconds above the limit left the cluster failing at a rate that it had carried before. Each node accepted 125 to 225
connections a second, and TLS handshakes were the largest item of the generator's profile. Every publisher with a late probe tried a relay, and
the handshakes made more probes late. A restart of all publishers began the same loop: a node accepted 1,000 connections where 300 were needed.

## 300 publishers

A busy node is now probed three times later (f0dade8, with the batch period). After 4 s at 45,000/s, the next 4 s at 20,000/s had 47,000 misses before,
and none after. After 70,000/s, which saturates the generator, they had 11,500, and the following 4 s none.

Misses when all publishers restart at 20,000/s, with four generators. The changes of one row were not measured apart.

| | Misses |
|---|---|
| Before | 36,500 |
| A trial waits for eight round trips to its relay; a log waits for its leader's first connection; one timer serves all waiting logs (5c1a245) | 16,100 |
| That wait lasts 500 ms; a redirect to a known replica causes no lookup; a busy node is probed every third tick; handshakes are paced | 0 |

With one generator, the last row had no miss either, and a p99 of 1.3 s in the first second. All records were read back. The code before framing had 5,600
misses at a fifth of that rate.

## 3,000 publishers

Four generators. A node's garbage collection then marks for 200 to 950 ms, and each such stall started the loop.

| Change | Result |
|---|---|
| None | Collapses at 4,000/s. Handshakes take half of a node's CPU time. |
| One handshake computes at a time | The same, at 1,000 handshakes a second. The profile showed that each change of leader woke all 3,000 streams. |
| That slot pauses for twice its computation; notices are paced | Survives stalls at 4,000/s. At 10,000/s, three quarters of all sessions end as silent at once, and few get through the queue again. |
| A rate of handshakes instead of the slot; `has_many_clients`, with which a client keeps a silent connection for 3 s and reports every 5 s | No miss at 4,000/s (p99 56 ms) or 10,000/s (597 ms) |
| Probes and lookups six times later, and no polling of followers (5f11be6, since reverted) | p99 43 and 176 ms, but neither failure below changed. It doubles the time to leave a cut link. |

## Left

- At 20,000/s, 3,000 publishers overload the nodes, and misses continue for about 10 s after the rate has fallen. In 6 s and the recovery, 143,000 appends
  missed; 114,000 with the last row, and 41,000 with only a factor of eight for probes. The network tunnel and steal then take more than weir does.
- When 3,000 publishers restart at once, three quarters of the appends miss for over 20 s. Their handshakes alone need 7.5 s. A lookup that returns many
  routes at once, and TLS session resumption, were not tried.
