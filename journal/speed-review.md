# Review of the rewritten hot paths

The storage writes, the event loop, the peer connections, admission and the catalog's distribution were rewritten for
speed after 34c05b9. This review read that range for lost acknowledged data, wrong answers, deadlocks and unbounded memory.
Each finding has a test that failed before its fix.

## Findings

| Finding | Fix | Test |
|---|---|---|
| After a write that the disk lost, a key lookup returned another log's record, or omitted its own. A reused file holds valid frames where a new file holds zeros, and a lookup verifies one frame without the hash chain. | The frame must lie in the segment's time range and have a key with the indexed hash. | `TestLookupDetectsLostWriteToReusedFile` |
| A checkpoint could free the WAL after a failed buffered write. `syncfs` reports no write error before Linux 5.8, nor one that another process has seen, and only one file of a batch got an fsync. Repairs are buffered, and so is everything where ext4 ignores `O_DIRECT`. | `sync_file_range(WAIT_AFTER)` collects each file's error, without I/O. | `TestSharedSyncReportsWritebackErrorOfEveryFile`, on MemFS; no device error was injected |
| A panic in the event loop did not stop the node if an HTTP append was running the iteration. net/http recovered it, and the loop stayed owned. | An inline iteration repeats the panic on a new goroutine. | `TestPanicInInlineIterationEndsProcess` |

The first fix is not exact. A stale frame at the same file position, with the same key, and with an offset and a timestamp
inside the segment, still passes. The timestamps can overlap when a replica catches up on old records. Following the chain
would cost a scan of up to one 256 KiB block for each match.

## The excess bytes of `s2`

The small scenario failed with 2.23% and 2.14% against its limit of 2%. In 8 runs that logged every chunk, the position moved
back only at the kill, by 262,896 or 509,361 bytes. Both failures equal 262,896 + 522,160
bytes, and the second term is the size of a round's first chunk. The check read the stream's length and then the counter, and a
round that began in between was counted although nothing was fetched twice.

With 100 ms inserted between the two calls, the old check failed 2 of 8 runs. The new one, which confirms afterwards that no
round is running, failed 0 of 8 (at most 1.31%). The limit is unchanged.

## Changes to existing tests

| Change | Verdict |
|---|---|
| The replica harness pinned `CheckpointInterval` to 5 s | Tightened: it uses the default. One test had a wait that assumed 5 s. |
| Idle CPU is measured after the new logs' first checkpoints | Justified. The earlier period is still printed. |
| S2's needed bytes count frame headers | Justified, because the counter counts them too. Indexes and later appends no longer count, which is stricter. |
| The small `s2` filled for 20 s instead of 12 s | Looser: it let the kill lose a 512 KiB chunk. Restored, now that chunks shrink with the transfer (1b912c7); 8 runs gave at most 0.82%. |
| `s2-lag` also requires a measured rate | Stricter. |
| `s2-throttle` uses the reported lag | Equal. It now tests the report too. |
| `s3-small-limits` counts replicas paused together, and limits the disk to get them | A stricter count under a different fault. At full size, slow apply alone lasts a third as long. |
| `everyone-slow` caps entries instead of bytes | Justified: the target is 90% of a cap in appends, which the byte cap did not allow. |
| `damaged-source` damages both sources; `bit-flip` waits for an index file | Stricter; equal. |
| Unreadable idempotency keys stop one replica, not the node | Follows the new behaviour, with more assertions. |
| `TestGrowthEndsEven` replaces `TestRebalancingEndsEven` | Stricter: the same cases and 15%, with bounds on copies and peers. |
| The apply test on a full disk expects a snapshot to work | Stricter. It also checks that no checkpoint completes. |
| Bit flips in a segment's padding need no repair | Justified: padding is not data. |
| The store's crash test flushes explicitly, and file listings omit `.spare` | Justified. Without flushes it would have fewer crash points, and spare files have tests of their own. |
| The heartbeat test before a join sends probes; the fake node's idle heartbeats are slower | Follows the protocol. The client gets less help. |
| The gate's refill test is gone; the node's overload test uses 16 KiB records | `internal/flow/gate_test.go` covers the new gate, whose first limit is 8 MiB. |
| The test that two first-sequence constants agree is gone | They are one constant now. |

## Read without a finding

- Rewritten tail blocks, reads that race with the write buffer, flushers after an error, and recovery over stale bytes.
- The device flush. From knowledge of the kernel, not from a power cut: the fdatasync after `syncfs` flushes the device on ext4
  without a journal and on XFS even if its file is clean, and with a journal `syncfs` does so itself.
- The loop's ownership and wake-ups, direct socket writes, and the link reset after each change of connection.
- Shared entry arrays, pooled gRPC buffers, commit notices, the gate and the client's shedding (I8), catalog trimming and relays,
  inherited stores, and the uses of `unsafe`.

## Open

- MemFS and FaultFS have no device cache, so no crash test would miss the fsync after `syncfs`.
  `TestSharedSyncEndsWithDeviceFlush` now asserts the order. FaultFS also makes a rename durable at once, and undoes a write to a
  reused file with zeros. Only the MemFS crash tests cover lost renames and stale frames.
- Read, not tested: while another program keeps the disk completely full, a log with buffered frames cannot checkpoint, so
  retention frees nothing of it. Deleting the log does.
- Trimmed records stay in a reused file until they are overwritten or that segment is removed, also after their log is deleted.
- Not reviewed: the benchmarks, the CLI, and the sum of the memory budgets.

# Second review

It covers the changes from 1b912c7 to 73e6338, and the controller, placement and the catalog since 34c05b9. It found no loss of
acknowledged data and no wrong answer. Each finding has a test that failed before its fix; none was seen in a running cluster.

## Findings

| Finding | Fix | Test |
|---|---|---|
| With a queue delay above 150 ms, each redirected client restarted a follower's wait before its leader query. It then never noticed a leader that was gone from a live node. | A waiting query keeps its deadline. | `TestRepeatedVerificationDoesNotPostponeTheLeaderQuery` |
| A timer that was extended by the queue delay, for an election by up to 15 s, kept that deadline after the overload had ended (P5). | It is checked again every 500 ms. | `TestExtendedTimeoutsEndWithTheOverload` |
| Below 1 GiB of memory, every socket read was shorter than the constant that meant "empty". While the node shed load, a connection then got about one read per 5 ms. | The read is compared with its own buffer. | `TestCoalescingWaitsOnlyForAnEmptySocket` |
| Under memory pressure the shrunken entry cache looked free, so the write buffer borrowed it: 73 MiB instead of 19 at 60% of the budgets. | The cache's size counts against its shrunken budget. | `TestWriteBufferDoesNotBorrowWhatPressureTookFromTheCache` |
| With a receive budget below 40 MiB, a connection within its own allowance of 40 MiB was closed for an excess that others had caused and ended. | Pausing and closing use one condition. | `TestLoneConnectionSurvivesAnExcessThatOthersCaused` |

## Changes to existing tests

| Change | Verdict |
|---|---|
| `overload` compares with a long step at the best short step's rate, not with that short step | Looser: that rate can be an overload, so a collapse lowered both sides. Tightened: lower rates follow while one could give more. The short step is a target again too (bfc9974). |
| Its search for the peak goes on while the goodput rises | Stricter: the peak can only be higher. |
| `delete-and-recreate` waits for the old log's files instead of requiring them at once | Justified. It is a precondition, segments are written lazily, and the scenario still fails without a file. |
| The gate's model passes an fsync delay | It follows a new signature. No limit changed. |
| `restart-time` takes its first figure after 12 s instead of 5 s | Justified. The WAL to replay grows for one checkpoint interval, so 5 s measured a shorter WAL and not a shorter history. |
| It compares five restarts at each size | Stricter. Each must meet 5 s, the medians keep the 25%, and the ranges must overlap. The restarts are consecutive, so they are not independent samples. |
| `snapshot-rate` has no phase with the source in the page cache | As strict or stricter. Its 70% now applies while the source reads from its disk. |
| Scenarios set `--max-append-bytes` to 1/256 of the memory limit | Required by the new minimum. Only those at 128 MiB change, to 512 KiB, and their records are 256 KiB at most. |
| `empty-disk-refilled` runs apart from the other large scenarios | Justified: it starts six nodes. |
| The tests of the direct encodings and of packet loss | They follow new signatures. The first also checks the budget. |

## Read without a finding

- The parallel WAL scan, loads that end early, and loads that are deferred.
- Merged peer events, paced frames, replication heartbeats that data replaces, and the shared send budget and buffers.
- Reused records in the client, the append decoder, tail responses in pairs, and JSON written in pieces.
- Decoding slots, results that share a lock, and the gate's extended probe and shorter queue. These were read and not run.
- Snapshot chunks, which the receiver verifies before it stores them.
- Repairs, balancing and incremental reports; the catalog's codec, relays, trimming, and the deletion of replicas.

## Open

- The tags of `StoredRecord` are declared in both `client` and `internal/server`. They have since moved to `internal/wiretag`.
- Not reviewed: the balancing of leaders, the placement ring, joins, and the benchmarks.
