# Review before the first release

This review read what [speed-review.md](speed-review.md) left open, and then each commit after 4545000, for lost
acknowledged data, wrong answers, broken invariants and hangs.

## Recovery, joins and leader balancing

| Finding | Fix | Test |
|---|---|---|
| One damaged WAL frame cost a single-replica log its whole history. The segments survived, but `weir log recover` found no replica and advised deleting the log. | The command asks the nodes that joined again for their stored records. A new replica there installs a checkpoint derived from them. | `TestRecoverKeepsTheRecordsOfASoleReplicaThatLostItsWAL`, `lost-wal-of-sole-replica` |
| A former majority that restarted after a recovery of the catalog could become a second cluster. It asked the catalog's voters in turn, so one silent voter gave it time to elect its own leader, which it then followed. The docs promised an end "once they read the catalog". | A node asks all voters and `--join` at once, for up to 1 s, before it starts its replicas. | `TestFormerMajorityThatRestartsFollowsTheRecovery`, which failed 3 of 3 runs without the fix |
| An announced address that the catalog never recorded overrode the recorded one until the process ended, also after the node had returned to the recorded one. | It expires after a minute. | `TestAnnouncedAddressThatIsNeverRecordedExpires` |
| A forwarded join of an empty node named no cluster, so a node of another cluster at the leader's former address would admit it. | The forwarding node adds its cluster ID. | Read, not tested |

The derived checkpoint has the index `generation << 40`, above every index of the former replica. All earlier producers then
count as evicted, and a retry gets `PRODUCER_EXPIRED` instead of a second copy. Log time resumes one window before the expiry of
the newest idempotency key, so keys stay. Cursors and retention marks exist only in checkpoints, and are lost.

The catalog changes before the checkpoint is written. In the other order, an interrupted command would leave a sole voter's
state under a replica ID that the returning majority could assign next.

A wrong guess: that any restart of the former majority splits the cluster. With every other node answering or refusing, the
first poll precedes the first election, and the test passed without the fix until one voter was silent.

Not fixed, and documented: a former majority that is only cut off, or that starts while no other node answers, cannot be
stopped. Fencing it later needs a recovery count in the catalog, because two histories then share version numbers. A cluster
of one or two nodes cannot recover from the loss of the WAL of its catalog's only voter.

Read without a finding: 161c6b5, leader balancing and draining, batched joins, the replacement of a machine, the return of a
replaced one, and a copied directory that runs beside its original.

## The commits from 4545000 to 566d018

They contained no loss of acknowledged data and no wrong answer that this review found.

| Finding | Fix | Test |
|---|---|---|
| 8e55285 let a snapshot source go below the write rate while its fsyncs were slow. Periodic stalls with another cause kept it there for good: a model with 3 slow intervals in 10 gave 15 MB/s against writers of 40, and 92 MB/s before. | 06d2f0f requires five slow intervals in a row. Longer stalls that recur still starve a transfer, which the guarantees now say. | `TestSourceYieldsBelowTheWriteRateOnlyWhileThatHelps` |
| On a disk that is always slower than 10 ms, the WAL's allocator waited to pre-write a segment, and never removed surplus ones. | 06d2f0f ends the wait once there are enough spares. | Read, not tested |
| A new controller's first pass sent one catalog version for up to 20 s. That call also steers configurations, so a leader with an outdated catalog could have pursued an earlier target. | Each call sends the newest known version. | Read, not tested |

### Changes to existing tests

| Change | Verdict |
|---|---|
| `thaw-on-busy-disks` counted misses only from the freeze on, and waited 2 s longer before it (06d2f0f) | Looser. Restored in 362168d; the original passed 3 of 3 runs on a loaded machine. |
| Its test for having caught up allows 400 ms instead of 300 (8209d6b) | Justified. A healthy follower applies a quiet log's entry up to 350 ms after its commit, so one run needed 50 s to pass by chance. |
| `TestFullPoolIsFreedBySnapshots` allows 2.5 MiB of cache instead of 1 MiB (0408637) | Follows the new behaviour. The cache is now 4 MiB, so caching without the limit of 3/8 still fails. |
| The budget test allows 20 intervals instead of 15 to reach the lowest rate (06d2f0f) | Follows the fix above, and adds periodic stalls. |
| `TestManySmallRecoveriesConvergeUnderLoadAndShareFsyncs` counts fsyncs | Stricter. |
| `TestEveryRequestCausesAnExclusiveIteration` has one more kind of request | Stricter. |
| `thaw-on-busy-disks-one-log` freezes a follower, because freezing the leader once gave 257 busy appends | Weaker, and chosen after a failure, before the scenario was committed. Busy is a correct answer (P3). The original case is now `thaw-on-busy-disks-leader`, which 566d018 passed in 16 of 16 small runs. |
| A flipped first byte of the catalog counts as corruption (566d018) | Stricter. An unknown version has its own test. |
| A pattern in `mutate.sh` | Stricter: the mutation applies again. |
| The tests of the write limit and of WAL prefetching are gone (be34b25) | They left with their code, which was also new in this range. |
| `CountRecords` moved into its tests; renamed helpers; new parameters of harnesses | Equal. |

### Read without a finding

- Appends that wait for a change of leader, and the notice to a removed leader.
- The client's encoding outside its locks, its timer scan, and its window of 16,384 against the results that a log remembers.
- Imports from the socket's buffers, indexing during the write, and installations that wait for a batch of checkpoints.
- Proposals that wait for the end of a group commit, raw socket calls, the changing thread count, and the heap's atomic page faults.
- The limits on clients' reads, the gate's response to a lagging apply, and leaders that leave slow nodes.
- The stop at an undecodable payload: every proposal is decoded first, so no client can cause it.

`random` passed 14 runs of 150 to 180 s at full size on tmpfs, each with a new seed, on 13 builds of this range. Two of them were
on 566d018. One small run of 90 s under the race detector passed too.

Not reviewed: the benchmarks, and most of the changes to the CLI and to local clusters.

## The last changes: 566d018, 8d413bc and 681a077

This review found no defect in them.

### `bit-flip` damages a record that recovery must read (681a077)

**The scenario was wrong, not the product.** The former scenario ran twice at full size, with a build that printed the oldest live WAL
segment. Both runs damaged segment 23. With the replay beginning at segment 1, the node took a new ID. With it beginning at 24, the
node kept its ID, and the history check of 602,384 appends and `weir verify` passed. Recovery replays nothing from a retired segment,
so that damage loses nothing.

**The replacement is as strict.** It keeps every expectation, and the damage is now always in a live segment. It no longer damages a
retired segment by chance. It can still fail, as these small runs show:

| Build | Result |
|---|---|
| Unchanged | Passed, 1 run |
| Recovery takes damage in the middle of the WAL for a torn tail | Passed, 1 run: the peers had witnessed a higher WAL position, so the node still took a new ID |
| The check of witnessed positions is disabled | Passed, 1 run: recovery reports the damage |
| Both mutations | Failed 3 of 3, at "WAL damage is not taken for a torn tail" |

Like the former scenario, it tests the two defences together. `TestDamageIsNeverMistakenForTornTail` tests recovery alone, and fails
when `checkNoLaterFrame` is disabled.

### `thaw-on-busy-disks-leader` (8d413bc)

It adds a case and weakens none. The two existing scenarios still freeze the same follower, and all three share the same load, limits
and expectations. One small run passed, with no miss in 12,879 appends.

### The catalog's checksum covers its version (566d018)

Every reader agrees with the new layout. Only `addHeader` and `decodeFields` know it, and the `catalog` file, the join response, the
fetched changes and the check of a proposal all go through `DecodeState` or `DecodeDelta`. The tests of the catalog, of the documents
and of the rewritten v0.1.0 archive pass. The version stayed 1, so earlier, unreleased builds are not compatible with this one.

In a cluster of three nodes, a node was killed and one bit of its `catalog` file was flipped: twice in the first byte and twice in the
fifth, covering every node. Each time the node started with a warning and kept its identity. Within 4 s its file equalled its peers',
and it then served every record. `weir verify` passed.

### Producer registration (fc9feaf) and the expiring append's timeout (89131da)

**fc9feaf has a livelock, which must be fixed before the release.** The client accepts a late acknowledgement, but it accepts a
registration's result only from the current attempt. If every result takes longer than the stall timeout of 1 s, a new or idle producer
never registers, whatever its deadline. The fix records a late result too, if the attempt had the current producer ID. That condition
keeps a deleted log's commit index from becoming a begin index. `TestNewProducerAcceptsLateResults`, which comes with the fix, delays
every result by 1.2 s while heartbeats continue:

| Client | First append, with a 30 s deadline |
|---|---|
| Before fc9feaf | Acknowledged after 1.2 s |
| 89131da | `timeout` after 30 s |
| With the fix | Acknowledged after 3.3 s |

Reading the client, the forwarding path and the sequencer's producer table found no duplicate, reordering, `busy` for a stored append
or unbounded growth in either commit. `TestRandomFaults` passed 100 seeds, with and without the fix. The fault scenarios were not run
for this review, and only `outage-beyond-deadline` tests 89131da.

**No existing test became weaker** by reading, and three of four mutations confirm it. The fourth shows that a new condition had no test:

| Mutation | Result |
|---|---|
| An append that expired without a number counts as a gap | 2 client tests fail |
| An unknown result does not make an append uncertain | 6 client tests fail |
| A forwarded call forgets an unknown outcome | 2 server tests fail |
| The pool takes another loan after any `TIMEOUT`, not only a registration's | The forwarding tests pass, although this can store a duplicate. The fix adds an assertion to `TestRefusalAfterAnUnknownOutcomeIsATimeout`, which then fails |
