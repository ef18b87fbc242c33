# Reading the peers' sockets in the cycles

## Problem

A node in [cycles](batch-periods.md) handles a peer's frame only at its next cycle, but the frame still woke a thread on arrival. That cost the sender a wake-up, and the receiver a pass through
the Go scheduler and a second read that found nothing. The frame was then decrypted on one core and run on another. [The estimate](io-uring.md) was 10 to 15% of the CPU time.

## Options

| Option | Verdict |
|---|---|
| Let the reading goroutines wait for the cycle | Not built. The runtime keeps every socket in its `epoll` set, so an arrival wakes a thread even if no goroutine waits |
| An `epoll` set of our own, on duplicates of the descriptors | Not built. It replaces `net.Conn`, and slows the node that does not batch. Only it could cover hundreds of publishers' sockets |
| **`SO_RCVLOWAT` of 128 KiB, and a read of each replication lane in each cycle** | Kept. Linux then wakes nobody for less, yet a read that does not block returns what is there. Lowering it wakes the reader |
| Also poll every 0.4 or 0.7 ms until the period's appends are committed, and answer at once | Dropped: it did not lower the p99, in the last row below. It was a throwaway patch, and is not in the history |

The goroutine of a lane remains, and takes turns with the loop. It reads whatever exceeds 128 KiB, so a high rate is still decrypted concurrently, and it sees the end of the connection at once.
The control lane is never polled, so votes, reads and heartbeats do not wait. The probes on the replication lane wait for up to 3.6 ms at each end, against the 10 ms from which a round trip counts as worse.

In virtual time no connection has a descriptor. The transport's tests on real sockets and the scenarios cover this path.

## Results

A later build switched polling on and off in one cluster of twelve two-core nodes with TLS, twice in each of two runs. Each figure is the CPU time per append in µs, over 1.6 s.
Figures marked * had a p99 above 30 ms, from a stall of the shared disk or from steal.

| | 12 nodes, 60,000/s | 12 nodes, 8,000/s | 3 nodes, 40,000/s, one run |
|---|---|---|---|
| Each frame wakes a thread | 115, 113*, 102, 127 | 483, 533, 480, 450 | 67, 64 |
| Polled | 103, 108*, 88, 104* | 387, 400, 368, 434 | 60, 59 |
| **Polled, and the loop sets no timer** | 101, 100, 89, 98* | 370, 387, 355, 362 | 79, 59 |

Polling saves about 12, 18 and 9%. Setting a timer of the Go runtime woke a second thread, which then took over the network poller and so the next cycle. Without that, twelve nodes save another 3 and 7%.

The first trial had shown less, and nearly ended the work. One build switched between the variants, on a machine with 32 AMD EPYC cores and no steal. Each figure is one run of 3 s: CPU time per append in µs; p99 in ms. Repeats differ by 5 to 10%.

| | 12 nodes, 60,000/s, 10 publishers | 300 publishers | 3 nodes, 40,000/s, a period of 4 ms |
|---|---|---|---|
| Each frame wakes a thread | 77 and 81; 14.8 and 14.5 | 152; 23 | 51; 9.2 |
| Polled | 79; 15.6 | 143; 42 | 51; 9.7 |
| Polled, with the extra polls | 74; 14.8 | 140; 28 | 52; 10.9 |

That trial changed the variant only once, and the machine drifts by more than the gain. On six nodes that shared four cores, at 20,000/s, an append's system calls fell from 5.9 to 5.0, and its wake-ups from 1.3 to 1.0.

## Independent test

Three real nodes of two cores each took 4,000 appends/s, in cycles, beside records of up to 1 MB. One node at a time had its peer connections reset (`ss -K`), was frozen, killed, stopped or lost power,
or had a network delay, a limited link or a slow disk. That ran with TLS; without TLS, with everything on two cores; and with the race detector at 1,200/s. Two more runs were rolling upgrades from ffa0747.
No append was missed, lost or duplicated, the replicas agreed, and no race was reported. SIGTERM took at most 1.2 s.

A generator was killed 22 times at 6,000/s. One append within the next 250 ms took at most 14 ms, and one 300 ms later had a median of 2 ms, so no wake-up was lost.
The transport's tests passed without the threshold, and now check it.

One append at a time had seemed slower than with ffa0747, in sequential runs on a busy machine. Both clusters then ran at the same time on the same cores, for 2 s each time:

| p50 in ms | ffa0747 | 99bb4dfe |
|---|---|---|
| In memory (tmpfs), six runs | 0.157 to 0.166 | 0.168 to 0.177, which is 6 to 7% more in each run; 20c15e00 had 5 to 6% |
| On a shared disk, five runs | 0.40 to 0.61 | 0.36 to 0.61, between 10% less and 5% more |
