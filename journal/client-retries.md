# Client retries: no duplicate, no reordering, honest errors

## Problem

The client pipelines thousands of appends per log and must retry them through a failover inside 2 s. The log deduplicates by (producer, epoch, sequence), rejects gaps, and fences old epochs. The hard case: append A reaches its deadline while B, sent after it, has an unknown outcome and time left. A new epoch for B can store it twice. The old number needs A's sequence to be filled.

## Options

| Option | Verdict |
|---|---|
| Fail every uncertain append when the oldest expires | Simple and safe, but it turns up to a whole window of appends with time left into timeouts. Rejected by reasoning, not measured. |
| Fence the epoch, then ask which sequences were stored | Needs another committed command, and results of old epochs in every checkpoint. Not built. |
| Report A's timeout, but keep resending A while B needs it | Chosen. A timeout already means "may be stored". It costs one copy of A's payload, on this path only. |

A producer works in rounds. At the first temporary failure it stops sending and waits for the outstanding results. The next round keeps the numbers of the leading appends that may be stored, and gives all others new numbers in a new epoch. Reusing the number of a refused append would save epochs, but an append that was refused in every attempt only proves that its successors are not stored if its number is never used again.

Appends go only to a node whose stream has delivered a heartbeat, so trying a dead or frozen node does not make an outcome unknown, unless it froze while the session was idle (see `client-serving.md`). After a redirect or a failure, one append probes the node before the rest follow.

## Busy

The window halves on busy and grows by one per success. An append in a busy log is given up as busy once half of its timeout has passed; otherwise the head of a standing queue is always sent just before its deadline, and a certain busy becomes an uncertain timeout.

Measured with 3 nodes, 4 logs, 10,000 appends/s of 1 KiB, apply limited to 5 MB/s on every node (about 4,800 appends/s) and a 2 MiB backlog limit, for 8 s. The rates are per second once the backlog was full:

| Give up after | Acknowledged per second | Timeouts | Median | Maximum |
|---|---|---|---|---|
| Three quarters of the timeout | 4,755 to 5,328 | 0 | 1.4 s | 1.57 s |
| Half | 4,415 to 5,262 | 0 | 0.9 s | 1.10 s |

## When the server is short of CPU

The first version let 32 MiB wait for each node. The server cannot see the time that an append spends in that queue, so it worked on appends that had already expired. Now a queue of 1 MiB that has waited 50 ms refuses more, and busy appends are given up at half of their timeout. The two changes were measured only together: 650,000 appends in 5 s over 2,000 logs, 3 nodes with one thread each, on 14 cores with a load average near 55, old and new alternately.

| Run | Before: acknowledged, timed out | After |
|---|---|---|
| With retries, 1 | 526,604 and 9,023 | 366,277 and 3,869 |
| With retries, 2 | 150,553 and 307,071 | 227,821 and 94,122 |
| Without retries | 22,074 and 483,539 | 60,470 and 253,706 |

Timeouts fell in every pair. Goodput was dominated by the machine's other load, and was lower in one pair. This overload is not solved: the server's flow-control window and its append queue still hold bytes whose age it does not know. The last row also includes a third change: without retries, an unanswered append now waits for its deadline instead of failing after 1 s.

Backing off also keeps an overload from reaching the servers, which hides what an overload test is meant to show. `WithoutRetries` (`weir bench --no-retries`) sends every append once, without a sequence number. It is off by default because a failover then fails appends.

## What went wrong

- **A duplicate, found by `TestRandomFaults` in 5 of its first 8 seeds.** An append that expired before it had a number stayed in the queue between numbered ones. The next round took it for a gap and renumbered its uncertain successors. All the scripted tests passed with this bug. After the fix, 200 seeds pass (`go test ./client -run RandomFaults -seeds 200`), and `TestUnsentExpiredAppendLeavesNoGap` keeps the case.
- **Wrong guess: `ClientConn.Close` is quick.** With a leader under SIGSTOP at 40,000 appends/s, the slowest append took 1,023 ms, which is the stall timeout and not the 500 ms silence timeout, and 7,119 of 108,433 tailed records were later than 2 s. Close first tries to write a GOAWAY frame, the frozen node's socket was full, and every call on the connection stayed blocked meanwhile. The session now closes the socket itself first. In the next run the slowest append took 853 ms and no tailed record was late. The in-memory cluster could not show this, because its frozen nodes still read their sockets.
- The client and the sequencer briefly disagreed on whether sequences start at 0 or 1. The in-memory cluster now uses the production sequencer, so the client's tests fail on any such drift.

## Still slow

A unary read that a live follower forwards to a frozen leader waits for its attempt timeout of 1 s. Read p99 was 1.17 s in the SIGSTOP run.

## Registering a producer

On 60 machines, 2 to 26 appends of a million ended as `timeout` at each failure of a leader, with "the log no longer remembers the
producer". Earlier runs were too short to show it: a log must first have evicted a producer, which takes 10 idle minutes. From then on it refuses
every unknown producer with an old begin index. That is harmless, unless the first attempt went to the failed leader. The refusal of the
second attempt then says nothing about the first. New clients and logs that were idle for 10 minutes were both affected, and so were forwarded unary calls.

| Option | Verdict |
|---|---|
| The refusal reports how long ago the newest evicted producer wrote, and the client compares that with the age of its first attempt | Rejected unbuilt. A suspended client would store a second copy, and no answer may depend on a clock. |
| The log keeps the IDs that it admitted with begin index 0 | Rejected unbuilt. It costs no round trip, but up to 8 KiB for each log for ever, and a new checkpoint format. |
| A new or idle producer first sends an attempt that cannot be stored | Adopted. It needs no change of the log or the wire format. |

The registration costs one more commit for a client's first append to a log. A log that had evicted a producer already charged that. The clock
only decides when to register, so a wrong one costs at most the old `timeout`. A log with more than 1,024 active producers can still evict one between two attempts.

## A queue whose head is always about to expire

After a power loss on three real machines, one log of 27 resumed 5.8 s after the restart, and timed out 400 appends a second meanwhile. The first
guess was that its store rebuilt an index, but the log had no idempotency keys to load. The cause was in the client. After an outage longer than the
deadline, the oldest queued append always has about one arrival interval left. The client probed the leader with it, the server answered `TIMEOUT`, and
the client tried another node, was redirected, and probed with the next one. Only a `BUSY`, which sheds the older half of the queue, ended the loop.
On one machine a commit is mostly faster than that interval, so no scenario had shown it. **This broke P5.**

`outage-beyond-deadline` stops all nodes for 5 s, with 20 ms fsyncs, twice in a run.

| Client | Slowest log's resume time |
|---|---|
| Before | 0.5 to 3.7 s in four outages of six, 5.3 s in one, and not within 5 s in one |
| A full timeout after a `TIMEOUT` | Not within 5 s in 11 of 16: the redirect in between replaces the last failure |
| A full timeout after any failure, for an append past half of its time | 0.12 to 0.96 s in all 20 |

The caller still gets `timeout` at its own deadline, and the append may be stored after that, as any append with that outcome may.
