# One memory budget

## Problem

The shares of the memory limit were literals in nine files, and the server's were multiples of another share. The sum in
`memory.md` was out of date, and each new limit added a share that nobody added up. "Hold at most a multiple of what is free" was
written six times. Pressure also ran in a chain: the heap shrank the entry cache, a fuller cache counted as apply lag, and that
lowered an admission limit which the heap had already lowered. No test closed the loop.

## Options

| Option | Verdict |
|---|---|
| A tree of accounts that every allocation charges | Not built. Each owner already counts its bytes in the way that suits it (per-shard deltas, a semaphore, atomics), and a common parent would be one more contended counter on the path of an append |
| Shares that add up to the limit | Rejected in `memory.md`: few fill together, so most memory would be idle |
| One table of shares, one policy type, one pressure input; the owners keep counting | Chosen |

`budget.Share` has 23 rows and `budget.Threshold` is the policy. `node/memory` turns the heap usage into one percentage, which
sets the entry cache, the write buffer and admission. Disk pressure now comes from the disk scheduler, so the cache's occupancy is no
input of anything but the write buffer, and the counter that ran from the store through apply to the node is gone. No share changed its
size, so no gain in speed or memory is claimed. The scenarios `memory-limit` and `s3-small-limits` pass as before.

## What the sum shows

| Kind | Sum, of the limit |
|---|---|
| Retained: keys, producers, cursors | 0.47 |
| Shrinkable | 0.28, and 0.03 under full pressure |
| Transient | 0.86, of which 0.16 only with the Kafka listener |

The Go runtime's limit is 0.76 of 1 GiB, and 0.50 of 128 MiB. `TestSharesFitTheMemoryLimit` checks each kind by itself, and
`TestMemoryTableMatchesTheBudget` keeps the manual's table current. The total of 1.6 means that the bound still rests on feedback.
At 128 MiB, full key, producer and cursor tables would leave 4 MiB of the runtime's limit, and the node would refuse nearly every
append until they expire.

With caches that are always full and a heap measurement at every fifth step, the loop stays below the runtime's limit. **Wrong guess:
it settles.** With 90% of the heap in other use it keeps a sawtooth of 14 points, because it rises blindly between measurements. That
is 40 MiB of cache at the default limit, and was left.

## Not changed

The collector's pacing and forced collections, and the connection limiter's leases and eviction, have their own evidence in `memory.md`.
The limiter's count [has since become exact](bug-journal-21-uncharged-memory.md).

## A node that stayed short of memory

`TestManyProducersOnManyLogsKeepTheMemoryLimit` failed twice on a loaded machine. In one of those runs the idle node had 36 MB of heap
under a limit of 64 MiB, and its budget was still 0% after 30 s. The usage was measured again only when a `runtime.AddCleanup` reported
a collection. Go 1.26 keeps queued cleanups on a processor that `GOMAXPROCS` removes, and the thread governor removes processors when the
load ends. A program that lowers `GOMAXPROCS` during a collection delayed its cleanup in 169 of 300 rounds. The poll now also reads the count of collections.

The only other cleanup releases the budget of a unary response whose connection has closed. It can still be delayed until the thread count rises again.

## Shares that fit the limit

Key filters need 520 MB for 200 million keys, and a million logs 400 MB, so no division of 1 GiB could hold both. The default is now 4 GiB on a machine of 8 GiB, and the shares
add up to 255/256. Most transient fractions were halved, so they doubled at the default, and an explicit limit gets less than before.

- Replicas take up to 3/16, which the entry cache gives up as they are created. A share of their own would have lowered their limit by a third or more.
- Manifests have no share: only their newest entries are in memory, as a part of each replica.
- **Wrong guess: every transient share can be halved.** With 1/32 for payloads that wait for the WAL, quiet logs missed 182 of 2,400 appends in `TestLargeAppendsThatFillTheWALBudgetSpareQuietLogs`.
  With 1/16 for those but 1/32 for a group commit they missed 6 to 24, and with 1/16 for both 2 to 7.
- The catalog's entry had grown to 435 bytes. Adjacent small fields bring it within 416, and `TestLogTakesAtMostItsBudgetedMemory` keeps it there.

3,000 publishers wrote 5,000 appends/s to 500 logs on three nodes, which is one node's part of 10,000 active logs on 60. After 100 s without idempotency keys, a node's producers
took 56 MB of their 256 MiB and still grew, toward the quotas' 128 MiB. With keys they took 80 kB. No share shrank, and the resident memory stayed below 1.5 GB.
About 2.5% of the appends missed in both runs, while the generator, on a shared core, sent up to 2 s late. So they say nothing of latency.
