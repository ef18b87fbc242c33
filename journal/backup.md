# Continuous backup, restore and tiering

One `DELETE` destroyed a log, the only backup was a copy of stopped nodes, and a year of history did not fit the disks. The target is 100,000 logs on 60 nodes, of which
10,000 are active at 100 MB/s together: at most 10 s of records lost, under $500 a month of requests, and a store that is never on the path of an append.
[object-store.md](object-store.md) has the store and the envelope, and [storage-format.md](../docs/storage-format.md#backup) the names.

**Built:** uploads, collection, verification, undelete and a restore in place. **Designed only:** everything under [What remains](#what-remains).

## Objects hold ranges of the stream

Frames are equal on all replicas, and files are not. So an object holds a range of frames between two positions, and the checkpoint of its end. Any replica can produce it,
overlaps are harmless, and the hash chain verifies every read.

| Object | Written by | When | Deleted |
|---|---|---|---|
| Tail: the new ranges of all logs that a node leads | Each node | Every 5 s | After 3 hours, once segment objects cover each range |
| Segment: one range of one log, at most 16 MiB | The leader, from its disk | When tails have 60 MiB, 3 hours or half the retention of that log | 7 days after its records have expired |
| Catalog | The catalog's leader | Within 5 s of a change other than placement | 7 days after the next |

| Option that lost | Why |
|---|---|
| A segment object is one sealed segment | Quiet logs seal daily, so tails would live for a day: a million objects for a restore to read. Sealing every 3 hours instead gives eight times the local files |
| Small segments of several logs share an object | One log without a retention then keeps the others' erased records for good. It would save at most $26 a month at the target |
| A manifest object for each log | It doubles the PUTs. A name has the range, the checkpoint's index and the time, and inverted numbers put the newest first, so a listing is the manifest |
| Compaction inside the bucket | The leader has the same frames on its disk, and reads them without a request |
| Spooling 64 MiB to disk | It would write every record a third time. Objects of a sixth of `budget.Backup` stay in memory, for $58 a month more |
| A follower uploads | It would spread the work, but only the leader can propose the entry |

A log that is 60 MiB behind goes straight into segment objects. That is the first upload of an old log, the end of an outage, and a log above 13 MB/s, which is then uploaded only once.

## What Raft commits

`CommandRecordUploads` carries two marks, each a stream position with its checkpoint's index: how far tail objects reach, and how far segment objects do. There is one entry for
each active log and round, 2,000 a second or 2% of the appends at the target. The marks only move forward, so a late or repeated entry is harmless.

- A new leader continues at the committed marks. Without them it would list each of its 1,667 logs, and upload up to 64 MiB of each again.
- Retention stops at the segment mark. Stopping at the tail mark would let the leader remove what it has yet to put into a segment object.
- The entry changes the state, and must not cause another upload. So a mark has a hash of the state that changes without a frame: the first offset and the cursors.
- `CommandBeginHistory` clears the marks, and the history's nonce is in each name. After a forced recovery the log is uploaded anew, and no reader has to find where two streams fork.
  Nothing is uploaded between the forced term and that entry, when the state may be a part of both.

The catalog records the store's identity. The key needs no field: the object `clusters/ID` is written once under the first key, and a node that cannot read it uploads nothing.

A checkpoint has 14 to 40 bytes for each producer, and goes into each tail object. With 3,000 on each of a node's 167 logs that was up to 20 MB a round, beside 8 MB of records. An uploaded one now evicts those that were idle for 30 s, beyond the last 256,
as a quota would: 43 KB became 5.5 KB with 300 recent ones. Differences from an earlier checkpoint would lose nothing, but make tail objects depend on each other. A lone keyed append has no producer.

## Collection

The catalog's leader deletes, because the writer of a tail object may be gone. Its only evidence is other objects: a listed segment object with a checkpoint covers all before it in its history, since each
begins at the end of an acknowledged one. A log counts as deleted if a catalog object that is 7 days old says so. Ages are by the store's clock, which a temporary object reveals. A node's clock that steps forward would
otherwise end the 7 days early.

A segment object whose upload was not recorded is [repeated or adopted](tiering.md#an-outage-of-the-store), so the collector need not find it.

## Restore

One node plans: it reads the catalog, the directories of all tail objects, and one listing and checkpoint for each log. It commits each log with a `catalog.Origin`, which names a checkpoint, an end and the hash of the result.
Each first voter builds that state by itself, and installs it like a snapshot. At first it also imported all frames; see [restore-in-place.md](restore-in-place.md).

| Option that lost | Why |
|---|---|
| The command reads the bucket and sends the frames | One machine carries everything, and nothing can later read in place |
| Restore one replica, force it, and let the controller add the others | The log acknowledges appends with one copy, and 100,000 logs need 200,000 moves |
| Append the records again | New timestamps and offsets, and no keys, cursors or producers |
| Choose the cluster that has uploaded last | It may be a rehearsal. Several candidates are an error |

The restore is a `catalog.Recovery` without a survivor, so every interface already tells a consumer about lost offsets. The log skips three times the usual distance, because its source may have skipped once after its last upload.
Its index and term generation rise as in a salvage, and its state gives up its settings: their revision is from another catalog, and would outrank every change in this one.

A time between two checkpoints replays the frames after the earlier one through the salvage code. It keeps that checkpoint's cursors, which are never beyond the end.

## Requests

The requests of one node were counted for a simulated day, with 2 active logs and 18 that get one keyed append a day. A tail object costs a PUT and 2 GETs. An upload of segment objects costs a PUT and a read for each,
a key object and the collector's listing. The audit and the checks of the store cost at most 2,000 LISTs and 2,900 GETs a day. The table scales that to 60 nodes for 30 days, with 100 MB/s on 10,000 logs (Zipf 0.8) and one append a day on the
others, at $0.005 for 1,000 PUTs or LISTs and $0.0004 for 1,000 GETs. Its last two rows are calculated only.

| | Requests | Cost | Sum |
|---|---|---|---|
| Tail objects | 31 million | $181 | |
| Segment objects | 22 million | $127 | |
| Key objects, and the collector's listings | 7.8 million each | $81 | |
| Audit and checks | | $20 | **$409** |
| With a year's retention on every log: the daily search for expired objects | 13 million LISTs | $71 | **$480** |
| With eviction: each replica reads each object | 130 million GETs | $58 | **$538**; [more, once counted](tiering.md#requests) |

Segment objects at 60 instead of 64 MiB save $12, because a fifth object took the rest. A search every 3.5 days would save $51, but keep $80 of expired objects.

| Age of a segment object | Tail objects that a restore reads | Both costs by age, all active |
|---|---|---|
| 1 hour | 43,000 | $720 |
| **3 hours** | **130,000** | **$240** |
| 1 day | 1,040,000 | $30 |

## Measurements

Three nodes, the load generator and SeaweedFS 4.18 shared three cores and one disk of a machine with a load average of 40 to 90; steal was not recorded. The load is open loop: 5,000 keyed appends of 1 KiB a
second, which is the target's rate per node, with Zipf 0.8.

| 500 logs, 30 s, alternating | Without a store | With SeaweedFS |
|---|---|---|
| CPU seconds of the nodes | 21.3, 22.1, 22.0 | 22.7, 23.5, 24.2 |
| p99, ms | 19.6, 12.6, 14.7 | 258, 13.7, 15.9 |

The 258 ms were in the first run after SeaweedFS's start, and their cause is not known.

| All nodes destroyed after 40 s | 500 logs | 10,000 logs |
|---|---|---|
| Lost, in seconds of load | 3.0, 3.6 | 4.2, 4.5, 4.3 |
| Oldest record that was not uploaded, at any time | 9.8 s, 6 s | 11.4 s, 10 s, 12 s |
| Restore of 200 MB, first version | 10.0 s | 109 s |
| With a cache of blocks, 16 ranges and 128 logs at a time | 4.2 s | 30 s, 41 s |

The three changes were not measured separately. 10,000 logs on three nodes are 20 times the target's active logs per node, and miss the 10 s at times. A round then takes 0.4 to 4 s, of which the PUT is 0.2 to 0.4 s.
Capturing 32 logs concurrently gained nothing (longest round 2.9 and 3.9 s, against 4.0 and 1.4 s), and was dropped. Reading buffered frames without the disk scheduler gave 1.6 and 1.2 s, against 2.5 and 2.6 s.

A later series with 10,000 logs and payments had at most 7.0 s at 5,000 appends/s (8.0 s once with 10 logs), 13 s at 15,000 and 20 s at 30,000. Of 13 stacks of a round, 9 waited for the read of one log's frames. Reading 32 logs at a time gave
6.9 and 13.0 s at 20,000 appends/s, against 8.4, 13.0 and 7.2 s in alternating runs, and 19.8 and 15.2 s at 25,000, against 9.7 and 9.6 s with a slightly older build. It was reverted; see the commit "Read the new frames of many logs concurrently for a tail object".
Shorter intervals cannot help: a record waits for two rounds once they take over 5 s. The leader now [keeps the new frames in memory](backup-lag.md). 65 MB/s of random records on three such nodes also outran the uploads.

Through SeaweedFS, 36.5 MB of keyed payments took 22.4% of their size in segment objects, with [packed frames](object-store.md#measurements).

With SeaweedFS stopped for 5 minutes, none of 1.7 million appends of 300 bytes missed its deadline (p99 24 ms), the status had an age of 303 s, and the backup was current again after 11.5 s. In an earlier run, beside
other tests and with an outage of 140 s, 6 timed out.

Synthetic payments of 439 bytes take 16% of their size in the bucket when they are appended in batches, and 32% with one keyed record in each append.

Of 22 mutations, such as a skipped wait, deletion guard or offset skip, 20 fail a test of `test/virtual/backup`, five of them only after those tests were made stricter. One more keeps the marks in a new history, which the sequencer's own test asserts against.
The last lets a restore to a time end with an empty segment, which the store turned out to accept.

## What failed

- Once tails were enabled, the empty voters of a restored log took a tail from the only restored one, so the log committed with one copy of its history. An empty first voter now takes only a whole snapshot.
- A failing check of the store made the cluster degraded, also below cluster version 4, where a rolling upgrade waits for health. Only records that wait for a minute do so now.
- A cluster that was started with a wrong key, for a restore that then failed, left its marker. Every later restore failed on it. An unreadable backup without ranges is now no candidate.
- The first status read the oldest pending record during the call, so a hung disk would have hung `/metrics`. A goroutine now samples it.

## Independent test

The test ran real processes against a directory, and against SeaweedFS 4.18 behind a proxy. Its checker compared each acknowledged record, key and offset with the restored cluster, and reported a planted difference.
The envelope was read and its objects were damaged; neither showed a fault.

| Case | Result |
|---|---|
| Five kills under load, a third of the requests answered with 409, 503 or not at all, and 15 s of 507. Then the loss of all nodes, and a restore with flipped bits and a kill of all nodes | Exact prefixes. The oldest lost record was 1.6 s old. No append failed during the 507s, and nothing wrote to the source |
| Appends to that cluster, its loss, the return of the first one, and a second restore | Nothing mixed; 2.7 s lost |
| 1,002 logs at 4,000 appends/s, with one kill | The oldest pending record was at most 6.6 s old. The restore of 111 MiB took under 8 s |
| A power loss on one voter and an erased disk on another, during a restore of 117 MiB | Exact |
| A rolling upgrade from v0.3.0, then Kafka batches in four codecs; `weir dev` directories of v0.3.0, also secured | Exact, with old keys and cursors. The secured backup had no plaintext |
| A topic with added partitions and a group; retention; a period with `--object-store none`; collection of objects aged by 8 days | Exact |
| One PUT that hangs | The oldest pending record was 15 s old, because an attempt times out after 10 s |

| Found | Fix |
|---|---|
| A rollback to a directory copy that lacks two forced recoveries continues in a lower generation. A restore returned the replaced history, the verification accepted it, and the collector deleted the present one | The plan finds the catalog's history by its random `MinOffset`. Only a later capture supersedes a range, and each remaining history expires by its own checkpoint. A recovered log verifies only once its leader confirms the upload |
| `--to-time` ended at a missing object without a warning, and reported success for no log | A warning, or an error if the beginning is missing |
| `--to-time` returned a deleted log instead of its successor, if no catalog object lay between them. It also returned a copy that was restored later | Both logs of a name are planned, and the later one counts if it has a state then. A restored log counts from its restore |
| A damaged or missing marker prevented every restore | It is a warning |
| With `--object-store none`, `weir backup status` said that all reported records were uploaded | It says that there is no backup, or names those nodes. `weir status` still does not name a single such node |

Ordering histories by time alone would have let a slow clock select a replaced one. A replaced history of the same or a higher generation is now never superseded, so its objects, and the tail objects that it shares, stay until a higher generation or the log's deletion.

Three finds were fixed only later: `lost-object`, `damaged-object` and `rolled-back-client`. A collector that checked for gaps between segment objects would only delay the first, since nothing uploads
a range again. That needs the counter of step 6 below. Reading all frames in the plan would fix the second, but one node would then read the whole backup.

A review found that a log which its leader could not read, because of damage or a missing range, ended a worker's round of segment uploads. Two such logs thus delayed or
stopped those of all others on the node, and with them their retention. Now only a failure of the store ends a round, and a round tries each log once. The unreadable log's own retention still
waits (`damage-stops-retention`). Building segment objects from the tail objects, or reading through the fetcher, would end that. [A repair from the tail objects](tiering.md#lost-and-damaged-objects) now does.

The review also found two faults on a full disk, where apply stalls. The leader took the retention from its applied state, so a lowered one caused no segment object, and thus no trim, for up to
three hours. It now uses the committed retention. And it proposed the same marks every 5 s until they were applied; the replica now compares them with the committed ones.

## What remains

In this order:

1. **Key objects** are [built](key-objects.md).
2. **The store as a `fetcher.Source`** is built; see [tiering.md](tiering.md).
3. **Restore in place** is built; see [restore-in-place.md](restore-in-place.md).
4. **Eviction** is built behind a switch; see [tiering.md](tiering.md).
5. **Undelete** is built; see [undelete.md](undelete.md).
6. **A new store.** A counter beside the identity, repeated in the marks, lets an operator start the backup again after its objects are lost.
7. **Size.** Steady changes of a catalog of 100,000 logs upload it every 5 s, where deltas would do.
