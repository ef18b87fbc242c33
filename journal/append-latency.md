# Where an append's time goes

## Problem

Three nodes on one machine, 2,000 logs, 1 KiB. At 40,000 appends/s the p99 was 3.2 to 5.5 ms against a target of 2, and an
append cost 123 µs of server CPU against 100. One append at a time took 0.84 to 0.91 ms, against twice a floor of 0.19 to
0.25. A new cluster's first seconds had a p99 of 47 to 183 ms. None of it had been traced.

## Method

`bench/trace` in commit 17f4e6d patches a checkout with a timestamp at each stage of every seventh append, and follows the
follower that completed the quorum. It also switches variants about once a second under one continuous load, because the
machines drift: the same variant had a p50 of 1.1 to 2.8 ms within an hour on the shared one. "Quiet" is a 32-core virtual
machine that ran nothing else. "Shared" is 18 cores of a like machine with other work on the rest. The tracer costs
about 5% of the CPU time. Differences below 5% in CPU time or 10% in latency are within the noise.

## The trace

Before any change, on the shared machine with 0.3% of steal, in µs:

| Stage | 40,000/s: mean of the appends near p50 | Near p99 | One at a time: p50 |
|---|---|---|---|
| The generator's tick | 120 | 172 | 0 |
| The client's batch | 62 | 81 | 7 |
| To the leader | 138 | 199 | 142 |
| The leader's inbox | 47 | 106 | 3 |
| The frame waits for the end of the leader's group commit | 244 | 559 | 8 |
| To the follower, and its inbox | 164 | 215 | 111 |
| The follower's previous group commit | 223 | 551 | 28 |
| `pwrite` | 175 | 342 | 136 |
| `fdatasync` | 175 | 396 | 181 |
| The acknowledgement, until the commit | 272 | 511 | 138 |
| The reply, until the callback | 224 | 406 | 179 |
| All | 1,850 | 3,543 | 968 |

**No stage dominates, and the tail is the median with every stage doubled.** The four that depend on the disk make 44% of the
median and 61% of the difference. Three WALs and their stores share one queue, and the kernel has one flush in flight.

**A hop costs 100 µs and more, where a busy loopback round trip takes 18.** In a scheduler trace, waking a thread on an idle
core costs the waker 15 to 20 µs, and the thread starts 45 to 60 µs later. A Go process pays the first twice more in each hop:
its first system call wakes the runtime's monitor thread, and its first hand-off between goroutines wakes an idle thread.

Wrong guesses: Go's timers are not on the path, the client's batch interval adds little, and the 1 ms bound on waiting frames is
rarely reached. A WAL segment's modification time changes once per 4 ms tick, so about a sixth of the syncs write an inode.

## What was kept

| Change | By itself |
|---|---|
| `GOMAXPROCS` follows the load, and is 3 here | Quiet: 112 and 107 µs against 121 and 118; p50 2.44 and 2.34 ms against 2.60 and 2.63. Shared: 104 µs against 120 |
| New appends request no iteration during a short group commit | Shared: 96 µs against 104, and 111 against 118. Quiet: 110 and 116 against 117 and 118. No change in latency |
| Socket calls that do not wake the monitor thread (`rawsocket`) | Nothing at 40,000/s. One at a time, with the client's sockets too: 822 and 682 µs against 836 and 759 |
| The same, with the heap's poll on the common timer phase | Idle with a scrape per second: 1.4 to 1.6% of a core against 1.9%, and 220 thread switches a second against 400 |

With all of them, on the quiet machine, alternately and without the tracer or steal. The commits also differ in other work.

| 40,000/s for 20 s on a new cluster | 696ad43 | 3717f76 |
|---|---|---|
| CPU per append from second 13, µs | 115, 110, 113 | 102, 98, 99 |
| Over the whole run, which pre-writes the WAL and faults in the heap | 121, 116, 119 | 112, 104, 104 |
| p50, ms | 2.6, 2.2, 2.5 | 2.3, 2.3, 2.3 |
| p99, ms | 5.5, 4.3, 5.3 | 8.1, 5.2, 4.9 |
| p99.9, ms | 8.0, 7.1, 8.1 | 20.4, 8.2, 8.5 |
| One at a time: p50, ms | 0.87, 0.73, 0.82 | 0.80, 0.83, 0.78 |

The first run of 3717f76 was the machine's first; see below. **The CPU target is about met in the steady state. The latency
targets are missed, and these runs show no gain in latency.** In the shared machine's fastest minute, p50 was 1.2 ms and the p99 of
most seconds 2.0 to 3.0 ms.

The thread count does not limit a sudden load. Offered 450,000/s on 48 logs for 5 s from idle, it acknowledged 1.97, 1.93 and 1.85
million, against 1.98, 1.93 and 1.78 with 8 fixed threads.

## What was not kept

At 40,000/s, on the quiet machine unless stated. The reference is 117 to 121 µs and a p50 of 2.3 to 2.6 ms.

| Variant | Result |
|---|---|
| Frames never wait for a group commit | p50 0.25 to 0.37 ms lower, p99 4.1 to 4.9 ms, and 137 to 141 µs |
| They wait for at most 200 µs | p50 0.25 to 0.3 ms lower, and 131 µs |
| The WAL's writer hands the iteration over and writes on | Nothing there. Shared: p50 0.12 ms lower for 12% more CPU time |
| Replies wait for the group commit too | p50 0.4 to 0.6 ms higher, and no CPU time saved |
| A tick and a batch interval of 100 µs | p50 0.4 ms *higher*, and 125 to 129 µs |
| A batch interval of 500 µs | p50 0.5 to 0.8 ms higher, and 111 to 113 µs |
| 4 threads | 115 µs, with the p50 of 3 threads |
| 2 threads | 94 to 98 µs, but a p99 of 5 to 64 ms: disk calls hold the threads. With 1, p99 was 80 to 99 ms (shared) |
| Apply after 500 or 600 ms instead of 200 | 5% less CPU time in two series and nothing in a third, for a larger entry cache |
| Inline iterations of up to 128 inputs instead of 64 | 2 to 4% less CPU time (shared) |

Lower latency costs CPU time here, and no variant came near a p99 of 2 ms. The profile that remains is flat: the shards 24%, of
which a quarter waits for prefetches, sockets 15%, the scheduler 12%, and the WAL's system calls 8%.

## One append at a time

The floor of 0.19 to 0.25 ms adds a lone writer's fsync to round trips between busy cores. A C program with the same shape (a
client, a leader and two followers, blocking calls, no other work) has a **p50 of 0.46 to 0.48 ms**, when a lone fsync takes 0.13 and
weir 0.95 with the tracer. In the machine's fastest minute it had 0.36 to 0.38. So the target is what that program takes. Its cores fall
idle between hops, and its three fsyncs share the disk.

| Variant | p50, µs | Why it was not kept |
|---|---|---|
| One thread in each process | Quiet: 702 and 570, against 822 and 682 | Any disk call or long task then stops the node's network |
| Readers poll for 1 ms before they sleep | Quiet: 797 and 719 | No gain, and 5 cores instead of 1.5 |
| Idle-priority loops keep all cores awake | Quiet: 830 and 783, against 836 and 759 | No gain, probably because the interrupt still goes through the host |
| The spare follower's frames wait 2 ms, on loopback too | Shared: 887 against 954 | It gains only where replicas share a disk, and a stall of the other follower costs 2 ms |
| `rawsocket` in the client | Shared: 903 against 954 | gRPC then keeps a read buffer for each idle connection |
| The last two, and one thread | Shared: 672 against 954 | |

The remaining hand-offs are gRPC's reader and writer goroutines, and the one to the WAL's writer. They run on the thread that is
already awake, and cost the wake-up of another that finds nothing to do. Writing on the reader's goroutine would leave a peer's
lane unread while the disk stalls.

## The first seconds

The trace put most stalls of 10 to 70 ms in stages that do not use the disk. Pre-writing the WAL was a wrong guess. There were
two causes.

**Faulting in the heap held the lock of the address space.** A huge page that the host has not backed yet takes 6 to 9 ms. The
runtime's allocator calls `mmap` for its metadata, which waited behind `MADV_POPULATE_WRITE`. A fault in user mode locks only its
own mapping, so on amd64 the page is now touched by an atomic addition of 0, which the runtime counts as a system call.

| An `mmap` while 600 MiB of such pages are faulted in | p50 | p99 |
|---|---|---|
| `MADV_POPULATE_WRITE` | 12.9 and 12.8 ms | 27 and 25 ms |
| A touch | 0.04 ms | 0.2 ms |

**The first checkpoint's `syncfs`, in the fifth second, wrote other programs' dirty pages**, such as those of the build. After
400 MB of buffered writes that second had a p99 of 172 ms. A node now calls `syncfs` when it starts, and it had 4.3 ms.

The first load on a new quiet machine, as the p99 of each second in ms, from one run each:

| | 0 | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|---|
| With only the tracer | 46 | 27 | 13 | 5 | 4 | 116 | 6 |
| With both changes | 7 | 9 | 27 | 12 | 6 | 8 | 13 |

Stalls of 7 to 10 ms remain while the heap grows into new memory. That is the length of one fault, so a thread probably waits for
the core that takes it; this was not confirmed. The second with 27 ms was not traced.
