# Progress, restores and retention in the seeded runs

## Problem

[The seeded runs](whole-cluster-tests.md) passed while independent tests found stalls under a hung disk and losses in restores. They required
progress only after every fault had healed, and a restore only had to keep the records from before its first copy.
Seeds 301 to 3,300 passed on c7de5a7, so more seeds were not the answer.

## What was added

| Action or check | Mutation that it detects |
|---|---|
| Appends succeed while one node's fault lasts | A leader stays on a hung disk |
| The status agrees with the appends before and after it | It ignores full disks; it needs a spare replica |
| Copies between which logs move or shrink, new volumes, a lost majority, forced deletions | A moved replica is deleted; a forced deletion leaves no archive |
| Retention is set and removed | Nine tenths of the age; three quarters of the size; a removed limit stays |
| Key lookups | The newest record is omitted |
| Clock steps | Log time follows the wall clock |
| `EIO` in writes, syncs and stored blocks | The WAL ignores a failed fsync |

A seed takes about 45% more CPU time. The runs found [seeded-1](bug-seeded-1-degraded-successor.md) and [seeded-2](bug-seeded-2-stale-connection.md).
The first needed followers that are slower without being faulty, which was added after a mutation had shown what a full leader depends on.

## Wrong guesses

- What a node has applied before it stops seemed to be in its copy. In 2 of 900 seeds a move deleted that replica in between, so the copy must also have its files.
- `--fault-injection`, which clock steps need, seemed to change nothing else. It reads a block before it overwrites it, so a node exits
  instead of repairing an unreadable one. Half of the seeds use it, and the other half get unreadable blocks. It also held a `sync.Mutex`
  across I/O, which stopped virtual time in one seed.
- A timestamp that decreases needs no check: the store panics first.

The runs accept two outcomes that seeds showed:

- A node whose directory has lost a file exits if its disk is too full to create it again.
- A leader whose firewall refuses only new connections stays the leader, and a Go client without a connection to it cannot append.

## Upgrades and sealed segments

No seed started at cluster version 3, so none converted a store. A stopped node can hold the version, but then no action finds a healthy cluster.
`cluster.Config.GetVersionLimit` holds it instead. These runs have their own range of seeds, so the others keep their draws.

| Check | Mutation that it detects |
|---|---|
| No masked file before the cluster version and a durable upgrade entry | The upgrade entry precedes the cluster version |
| The WAL of a disk's durable copy has an upgraded checkpoint at the first conversion | A conversion precedes the checkpoint |
| No manifest before a masked file | An unmasked store gets a manifest |
| Every store is converted | No store is converted |
| Sealed segments have equal bounds, salts and bytes | A segment ends at a local size |
| No offset is acknowledged twice | A recovered log uses offsets again |

- The first version of the file checks looked in the wrong directory, and passed. A run now fails if its checker has seen no masked file.
- A mutation that writes the manifest only once retention has removed an unmasked file passed 20 seeds, so the runs seldom or never get that far at
  cluster version 3. The present one writes it at any sync.
- Sealed indexes seemed to be equal too. They differed in 4 of 19 seeds, in three of them by one seek position: a block begins wherever a node has
  written its index or restarted. Only the frames are compared. An index cannot be verified against a peer's checksum.
- The check of continuations failed 2 of 150 seeds with `uncommitted-offsets`. It excused a survivor's uncommitted record only if that was never acknowledged,
  but the former majority can acknowledge its retry at another offset.
- One seed found the status `unavailable` for a log that took appends. A hand-over on disks with fsyncs of 60 ms outlasts the status's second survey, 50 ms after its
  first. The status now repeats that survey for up to 500 ms, but only for logs whose majority answers without a leader.

## Unconverted segments

The tests of foreign blocks had moved to masked segments, which left the format of v0.3.0 untested in whole clusters. They now run in both.
Where v0.3.0 served the records before damage in a first segment, they are now withheld (`unlinked-prefix`). That prefix and another log's first block both
begin at the zero position and end at a frame that does not verify. v0.3.0 guessed between them, and served foreign records ([frames-1](bug-frames-1-foreign-first-block.md)).
Each such case is an expected failure. Those of whole clusters also require that an archive has the records.

A recovery did not mention those records, and `--from` claimed that no node had kept any and advised a forced deletion. A node without a replica's state now
reports its unverified runs, and the result and the refusal count them by node. They are apart from `unverified_next_offset`, which a repair can reach, and
do not affect the choice of the survivor.

## The simulator's exemption

After a rollback without a trace, `test/sim` suspected no node until the victim had caught up. The promise needs only one reachable witness.

| Exempt from suspicion | Result |
|---|---|
| The other voter with the most up-to-date log | 1 of 40,000 seeds had two leaders in one term: the only node that knew that term was cut off, which is the residual case |
| Also one voter with a higher term, if there is any | 60,000 seeds with 6,434 such rollbacks passed. Chosen |

## Two seeds that failed rarely

**Seed 268** failed in 4 of 183 runs with "a log with a healthy majority takes no appends", for two causes. The first guess was a stalled recovery. The run now logs every replica four times a second while it checks progress, and that showed a log
that committed all the time. It had a backlog limit of 32 entries and needed a follower with fsyncs of 60 ms. Only a checkpoint returns credit, so it carried 16 to 50 appends/s, the least while that follower fetched its history, and refused
about 15 more each second. The probe got `BUSY` three or four times in its 2 s. That is the documented result of an overload, and does not break P5.

With that limit only, and only while the other publishers get `BUSY`, one of their appends that is sent and acknowledged within the probe's 2 s now counts in its place. It proves the same bound. Pausing those publishers would have changed the workload.
Requiring 32 acknowledgements was tried first, and one failed run had only 32 entries in all.

The seed then still failed in 1 of 120 runs, for a bug of the Go client. Its entry node had lost power, so it moved to its standby, which was cut off from its peers and answered that it reached no leader. The client opened a third session only if both
were silent or both answered, so it waited 3 s for the silent one to end. It now also opens one if the standby is silent and a primary that answers in time has failed. `TestPublisherLeavesAnIsolatedAndASilentEntryNodeInTime` timed out in 20 of 20 runs before,
and now takes at most 1.4 s.

**Seed 191** failed in 2 of 29 runs because a recovery was refused. A log had one replica and moved. The copy of its target had only a tail, and the copy of its source was from after the move. `weir log recover` named the missing offsets and asked for `--from`,
as [documented](../docs/recovery.md), and the test repeated the same call. It now accepts that loss, if the log was moved. Each missing record that another copy had must still be in an archive, and the log may lack nothing else.
A temporary action forced this case, and 24 seeds that drew from it and `change-retention` passed.

**Seed 292** failed once because the test erased every replica of a log. It had chosen one to spare, which a move for a new node then took away. It now checks the survivors again after the crash.

The mutation "eviction becomes a trim" was found only at seeds 44 to 64 with the actions `heal` and `restart`, whose runs are too short to evict much. With `lose-object` it fails all of the first six seeds that evict, as it does with `lend-replica` and `repeat-keys`.

## A needed replica waits for the object store

Seed 1002340 with `-actions '(?i)recover|key|tail|loan|pause'` fails in every run: a node returns, another is killed, and a log takes no appends for over 7 s. A failed seed now logs the stacks of the transfers, which showed the cause.
The others had evicted beyond the end of the returning replica, so its tail would remove its records. It first reads them back from their objects (H4), and the seed's store did not answer that request.

Skipping the check for an urgent tail could remove the last intact copy, so the log waits. The fix is to keep those records, and let the evicted range follow them until the check has ended. That changes the store's layout, and was not built.
The seeded check was not relaxed, so other seeds can meet this too. None did with the default actions.
