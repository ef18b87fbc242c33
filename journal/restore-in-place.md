# Restore in place

Every replica copied a log's retained records before it took appends, so the outage grew with the history: 200 MB took 30 to 41 s in 10,000 logs, and a year does not fit the disks at all. The target is 5 minutes for 100,000 logs,
whatever their history.

## A restored log is an evicted one

[Tiering](tiering.md) lets a store begin after the log's first offset, and lets a new history depend on the objects of a former one. A restore uses both: each voter installs a store that begins at the log's end, and
the former history is the origin, in another cluster's objects. Raft, snapshots, H1 and the fill needed no change. The ordinary uploader copies the history, and the entry whose segment mark passes the origin's end drops it.

| Option that lost | Why |
|---|---|
| The history is a missing range | H1, the hand-over and the fill would each need an exception for it |
| Upload nothing until the copy has ended | A year takes days, and so would be the loss. The tail mark starts at the origin's end instead |
| Start the segment mark there too, and copy backward | A segment object would no longer prove that all before it exist, on which the collector rests |
| Refer to the source's objects for good | Its collector or its operator deletes them |
| Copy inside the store | An object's key is bound to its name |
| Fill the disks if the cluster has no store | A rehearsal would need disks for the whole history. The command warns instead |

A cluster that is lost during the copy has only its new records. Its origin then becomes the *parent* of the next one, so a log can depend on several backups. The collector keeps an origin in its own cluster, as after an undelete, until a segment object shows the copy.
Internal logs are still copied whole (H6). So is a state from before the upgrade entry, which has no key files.

## What a restore reads

| Step | Before | Now |
|---|---|---|
| Segment listing | All pages: 7,000 for the busiest log of the target | 16 names, and more only until a checkpoint and the frames of recent keys are found |
| Tail directories, on the planning node | Every range in memory: 21 million at the target | Consecutive ranges are joined while they arrive, except for a log's newest 8 |
| Tail directories, on each node | Always | Only if a local log's state is not in segment objects. An undelete reads none |
| Requests at a time | 32 | 256 |
| Frames | All | Those whose keys no key object has, which is at most 3 hours or 60 MiB of a log |

So a plan no longer proves that the oldest objects exist. A lost or damaged one fails only the reads of its records, where it formerly kept the whole log from starting. The copy stops at it, because a store that lacks an object for a while must not make a gap permanent.

A voter that met such an object while it collected keys first wrote a key file without them, so a repeat was stored again. It now writes no file for those offsets, and likewise for those of a lost key object. That is an ordinary
[missing range of key files](key-files.md): keyed appends get `BUSY`, the status names the log, and the range ends when its keys expire. The fill gained a last source, the frames in objects, so putting the object back repairs the log within seconds.

| Option that lost | Why |
|---|---|
| Warn, and store the repeat | A wrong answer, for a client that never sees the warning |
| Refuse to start the log | Its intact records, and appends without a key, would wait too |
| Answer the repeats of known keys meanwhile | It is exact only for a live match, so the search and its peer protocol would need partial results. New keys would still be refused |
| Fill the range from the origin's plan again | Once the log is copied, each attempt would read all tail directories of the source |

The restored log took its settings from the catalog object alone, which has uploads of its own. If one of those hung after a raise of the window or retention, the copy forgot keys and removed records
that its checkpoint had to keep. The plan now raises the limits to those of a checkpoint with a later revision (`TestRestoreKeepsTheRaisedLimitsThatOnlyItsCheckpointHas`).
Seed 7016, with the actions for keys and recoveries, had once stored all repeats in a copy again. That run could not be repeated, so this cause is inferred.

## Measurements

Three nodes, the load generator and SeaweedFS 4.18 shared three cores and one disk of a machine with a load average of 30 to 40; steal was not recorded. The load was open loop: 5,000 keyed payments a second with Zipf 0.8. Each figure is one run.
The nodes were killed under load, and each acknowledged record of that load was compared. None differed, and none followed a lost one.

| Case | Oldest lost record | Restore |
|---|---|---|
| 500 logs, 67 MiB | 4.0 s | 9.8 s |
| That cluster after 8 s of load, with 389 logs not copied, while the first one had returned and took appends | 7.5 s | 8.1 s |
| 10,000 logs, first version | 2.6 s | 72 s |
| 10,000 logs, each voter restoring itself | Not compared | 48 s |
| 100,000 logs with one replica and a key each, so 33,000 replicas on a node | 5.1 s | 193 s, of which the plan took about 25 |
| 4 logs with 19 MiB, and with 1.2 GiB | Not compared | 1.1 s and 2.2 s |

The first version let a voter stop once its log had a leader. It then queued for one of 16 snapshots, and for its key files. What remains is the synced key file of each replica, at about 170 a second on a node, so 10,000 small logs
are slower than by copy (30 to 41 s), which wrote no key files. The target has 5,000 replicas on a node.

Not measured: three hours of tail objects of 60 nodes. Each node would read 130,000 directories, and about 500,000 small ranges for their keys, and hold about 200 MB of ranges outside its budget until its logs are copied.
The copy takes one log on each of two workers. It moved about 1,100 small logs a minute on three nodes, and by calculation needs days for a year of the target.

## Requests of a large restore

On 60 machines, with 10,000 active logs and 9,000 tail objects, only 3,700 logs took appends after 5 minutes. The store had to serve, by calculation, 1 to 2 million requests for directories and 6 to 9 million for the frames of keys.

| Cause | Now |
|---|---|
| A directory took two or three requests | One, for the last 80 KiB |
| One failed request discarded a node's whole index, and each round of logs loaded another | The load continues where it has failed, and lasts until the restore ends. It begins once no log has been added for 1.5 s |
| A cache of 1,024 envelopes missed for most ranges, and a range in two blocks took two requests | The index keeps up to 16,384 envelopes, and a range takes one request |
| Each of three voters read all frames | If they are in over 16 ranges, one does. The others copy its key files before they install the state, or read the frames after 20 s without any progress on their node |

Six nodes in virtual time, with 30 logs in 150 tail objects, made 1,860 requests for them instead of 5,077: one for each directory on each node and for the plan, each range once, and each voter's checkpoint. The changes were not measured separately.
That is about 2.1 million for the 60 machines. Nine real nodes shared three cores with SeaweedFS, and restored 900 logs from 225 tail objects, for which the former cache of envelopes sufficed. In alternating runs they made 23,200 and 22,900 requests
in 25 and 27 s, against 34,300 and 35,700 in 27 and 31 s.

| Option that lost | Why |
|---|---|
| Install the state first, and fetch the keys later | Keyed appends would still wait, and no majority would have the keys |
| The origin names its uploaders | A node's 500 logs come from all of them, unless the placement follows the source's |
| Tail objects get a section with their keys | The best fix, since a key is 36 bytes of a frame of 1 KiB. It changes the format, and was not built |

**Independent test.** Three real nodes restored nine logs, while a voter was killed, paused or erased, all were killed, two thirds of the store's requests failed, or a tail object was absent or damaged for 30 s. In virtual time, 29 restores had 56
power losses. Every sampled key was a duplicate, also after changes of the leader. Two faults cost only time:

| Found | Fix |
|---|---|
| Each install after the 20 s renewed them, so a node stopped waiting for only 128 logs at a time. With one of three nodes paused, 1,500 logs took 91 s | The timeout holds for a whole round. With both fixes they took 35 s, in one run each |
| The reader was the log's ID modulo its voters, whose order rotates with that ID. Three nodes read 320, 160 and 0 logs | A hash of the name selects it |

## Independent test

Real processes ran against SeaweedFS 4.18, behind a proxy that could drop all requests, delay them, refuse segment objects, or answer up to a third with 409, 503 or not at all. The checker compared each acknowledged record and offset, repeated
every 50th idempotency key, and looked for refused appends. It reported the expected losses after `--skip-upload` and `--to-time`. Each case is one run, except for the second and third, which ran three times.

| Case | Result |
|---|---|
| 12 logs under load are deleted and undeleted about 180 times in 70 s, half of the deletions interrupted, among kills, pauses and faults of the store | All 89,710 records at their offsets, no refused one stored, and no log left closed |
| All nodes are killed under load. The restore meets a pause, a kill and, in two runs, a power loss | Exact prefixes, and at most 4.5 s lost. The cursor and the protection were kept |
| That cluster is lost before it has copied a log, and the first one returns and takes appends. The next restore meets an erased disk during its copy | Nothing mixed. In one run both sources were then deleted, and a fourth cluster was exact too |
| `--to-time` before the deletion and undelete of a log, with six power losses | Exactly the earlier records |
| Closed logs lose their majority, and are recovered with the catalog | The deletions ended, and the undeletes were exact |
| DeleteTopics while the store is down | Refused, and the topic kept serving |
| 5,000 appends/s on 500 logs, with the store down for 5 minutes and faulty before and after | None of 1,850,000 appends failed, the uploads were current after 7 s, and a restore through the faults had all. No collection was run, so orphans were not counted |

| Found | Fix |
|---|---|
| The undelete of `topic-1` added it to a topic that had been created again with one partition | It is refused |
| `--as other-0` gave a plain log, so a topic whose name was in use could not come back as one | A partition stays one under the same index |
| An undelete or restore onto a dead majority waited for good, and said nothing | It fails after a minute, and the nodes go on |
| The forced recovery of a closed log timed out, because its leader had completed the deletion | It succeeds |
| A later test: the copy of a log whose records had all expired once stopped for good. Retention had removed its seal before a segment object had it, and the copy passed a gap only below the first offset | It also passes one at that offset |
| The repeat of a damaged record's key is stored again, and the command does not warn | The log [refuses keyed appends](#what-a-restore-reads), and the command warns |

A voter that a snapshot overtakes can log "snapshot is not ahead of the replica" once. Omitted producers were only reviewed: they are evicted as by a quota, so their retry gets an error.

The 10,000 small logs do not wait for their syncs. 93% of the stacks waited for the disk scheduler, which each replica asks about seven times. In the class of the WAL the restore took 26 s instead of 37, and then waited for listings.
That was not kept, because a restore into a cluster under load would delay its group commits.
