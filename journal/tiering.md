# Evicting uploaded history, and reading it from objects

Ninety days of the target need 933 TB of local disks, and the repair of a lost machine copied all of its part. The [backup](backup.md) already has those records.
So a replica may drop what the segment objects have, and a new one need not fetch it. The danger is that an absence passes for a trim, and removes the records everywhere.

Eviction was behind a switch until an independent test, the [outage](#an-outage-of-the-store) and the [million segments](#group-filters) had passed.

## Where an evicted range lives

| Option | Why not, or why |
|---|---|
| A [missing range](missing-ranges.md), as first designed | Not built. H1, H3, the fill, the hand-over and the status would each need an exception. A whole snapshot could not cross it, and a forced recovery would drop it |
| A manifest entry for each evicted segment | Not built. 128 MB for a year of the busiest log on each replica, and a new replica would have to fetch it |
| **The store begins after the log's first offset** | Chosen. It has no file and no heap. Tails and whole snapshots already begin at the source's first byte, so the protocol is unchanged |

The price is that every place which read the store's start as a trim had to be found:

| Place | Now |
|---|---|
| The install of a snapshot | Accepts a later start only up to the source's or its own, and below the committed mark |
| A checkpoint without a frame of version 2 | Is written in version 4, because the older ones decode their start as a trim |
| The manifest's first offset | Records the log's |
| The search for a retention's boundary | Asks the objects unless a local frame has expired |
| A salvage | Keeps the prefix that the replica's state shows. Without a WAL it finds the history whose frames reach the store's first hash. If the store does not answer, the recovery asks the operator, as for lost files |
| An archive | Gets a second one, which a background job fills from the objects |

The seeded runs found the last two. A cut-off majority had evicted acknowledged records that its archive then lacked. And a recovery from a store without a replica offered only to lose all that it had evicted.

## What permits an eviction

A replica takes the oldest sealed segments below the committed segment mark, and below the keys that are recent or in no key object. It reads the store's identity, and then all those frames from the
objects to the same hash (H4). It writes its durable checkpoint again with the later start, so it also frees a full disk, on which apply never reaches the mark's entry.

A new replica reads only a listing and the last block, and then drops its missing range. Otherwise its time would grow with the history. So that nobody relies on an unread object, the uploader reads each one back.
If the check fails, the replica fetches the range from its peers as before. The full check belongs to whoever removes a copy: see the [independent test](#independent-test).

By default a node keeps half of the space that nothing else uses. A fraction of the disk's size would ignore key files and other programs.

## Another history

A forced recovery clears the marks. The state now keeps the old one, and the uploader copies the former objects through the source that serves reads.

Continuing at the old mark would save that copy, but the collector and the restore would have to follow a chain of histories. With the copy, "a checkpoint covers all before it in its history" still holds.
It costs a backup that is out of date, and no further eviction in that log, until the copy ends. At 200 MB/s that is 25 minutes for the mean log, and four days for the busiest.

A lost object stopped that copy for good, and with it the retention that could have passed it. Retention now counts the former mark, and its search skips a lost object.

## Reads

A node remembers nothing about a log's objects. Their names have offsets, the last timestamp and the highest event time, so a listing finds one, after a binary search over the groups of 16 GiB.
The object has an index of its blocks of 1 MiB, and a filter of its keys. Separate `.idx` objects would have doubled the PUTs, and objects do not end where segments do.

One cache of 1/64 of the memory limit has listings, indexes and blocks. The shares summed to 255/256, so it took that from the group commit, which is capped far below its share by default.

The search for a retention's boundary answers with the end of an object as the next one. A search every minute would have cost about $4,800 a month. Evicted records therefore expire in steps of one object.

## Measurements

SeaweedFS 4.18, the nodes, a proxy and the clients shared four cores and a tmpfs of a machine with a load average of about 40. CPU steal was below 3% unless stated. All load is open loop, and was read back.

| One reader of 1.6 GB in pages of 1 MiB, 50 ms added to each request, beside 2,000 appends/s | MB/s | Misses, p99 of the appends |
|---|---|---|
| The other replicas are asked first | 170, 184, 208 | None, 5 to 9 ms |
| The objects are asked first, and the replicas after 250 ms | 220, 224, 234 | None, 5 to 6 ms |
| The same, with readers recognised by their blocks | 202, 227, 219 | None, 5 to 8 ms |

The leader used most of one core. The first version recognised a sequential reader by its next offset, which a Kafka fetch that uses part of an answer never matches.

| One of four nodes is killed: 20 logs, segments of 256 KiB, disks of 20 MB/s, `--repair-after 2s`, 500 appends/s | Three copies after | Fetched records |
|---|---|---|
| 15 MB of history | 3.9, 4.0 s | 5.7, 5.6 MB |
| 1,500 MB, alternating | 3.7, 3.5 s | 2.9, 1.7 MB |
| 1,500 MB with the switch off, one run | 53 s | 935 MB |
| 15 MB, each append with an idempotency key | 4.5, 4.2, 4.5 s | 11 MB |
| 1,500 MB with keys, alternating | 8.6, 8.3, 10.8 s | 2.9, 2.5, 19 MB |

No append missed. Two of these runs had 4 and 17% CPU steal. With keys the time grows, probably by the copy of the key files, since all of that history is within the window. At the target a node has 7.6 GB of them, and at most
about two segments for each of its 500 active replicas and a day of each quiet one: up to 75 GB, which 59 nodes share. That was not run.

| A million segments of one record in one log, appended at 4,000 a second | First append after a kill | Live heap | Oldest key | Absent key |
|---|---|---|---|---|
| 224,000 of them local | 0.94, 1.01, 1.10 s | 6 MiB | 1.66 s | 1.39, 1.34 s |
| All evicted, in 93 objects | 0.13 s | 10 MiB | 0.13 s | 0.003 s, cached |
| The same with 50 ms added to each request | 0.15 s | 11 MiB | 0.93 s | 0.003 s, cached |

No append missed, with a p99 of 8 ms. That program had a minimum segment size of 512 bytes, because a million of 64 KiB did not fit the machine. At 10,000 segments a second, steps of 1,024 segments fell behind
the writers, since each waits for a checkpoint. With steps of 32,768, at 5,000 a second, the checkpoints waited for the removal of the files, and appends got `BUSY`. A step now has at most 4,096.

## Lookups

A lookup was linear: about 8 µs of CPU for each local segment with a warm cache, which 16 goroutines share, and two requests for each object, 64 at a time. Calculated for 50 ms, that is
10 GB of history a second. The table above meets the target only because its segments are tiny. A real million is 4 million objects.

A lookup now runs in parts, so it keeps its deadline and lets other reads pass. Making it fast needs a second level: one object for each group with the filters of its objects, partitioned by
key hash, so that one ranged request covers 16 GiB. That is built only for [local segments](#group-filters).

### The cost of a local segment

The manifest has no filters, so a lookup opens the index of each segment. The profile had 37% in the kernel, 16% in building a segment with four file objects, and 12% in the attempt of `os.OpenFile` to
register a regular file with the poller. It now opens only the index, once instead of twice for a large one, with four system calls. Half of what remains is in the kernel.

| 292,000 segments on a tmpfs, four cores beside other load, alternating | CPU for each lookup | Oldest key | Absent key, the slower of two |
|---|---|---|---|
| Before | 4.1, 3.7, 3.9 s | 2.20, 1.93, 1.13 s | 1.71, 1.85, 1.09 s |
| After | 2.0, 2.0, 2.2 s | 1.18, 0.62, 0.78 s | 1.00, 0.56, 0.75 s |

Batches of up to 2,048 segments instead of 256 cut the lookup's serial part from 0.3 to 0.07 s, but gained no time that the noise would show. `bench/history` on two shared cores now takes 2.4 s instead of 5.15, and passes; its restart took 1.99 s. It ran once.

The manifest's 24 spare bytes could hold a filter. That was not built: it would only exclude segments with a few dozen keys, such as those of this benchmark. So a cold disk still takes one or two random reads for each
segment, and 250,000 of those cannot end in a second. That needs the same second level as the objects, and was not measured.

A restart right after the load took 3.1 and 3.8 s. The recovery copied the list of segments for each one that had no index yet, which is quadratic. It no longer does.

| A million segments in one log, with a directory as the store; four cores, tmpfs, default memory | First append after a kill | Oldest key | Absent key |
|---|---|---|---|
| 223,000 to 224,000 local, load average 17 | 0.91, 0.82, 0.89 s | 0.85, 0.79, 0.75 s | 0.51 to 0.65 s |
| 225,000 to 235,000 local, each after 10 s of further load | 1.25, 1.33, 1.87 s | 0.72, 0.96, 1.24 s | 0.56 to 0.94 s |
| Another run: 302,000 local and then twice 265,000, load average 133 on 32 cores | 2.22, 1.73, 1.71 s | 2.50, 1.84, 1.44 s | 1.06 to 2.03 s |

Neither run missed any of its first 1,008,000 appends, with a p99 of at most 14 ms, a live heap of at most 210 MiB, and CPU steal below 1%. So the second for a lookup holds only with a warm cache and about four free cores.

### Group filters

So the segments that start within 256 times `--segment-bytes` now share one Bloom filter on disk. The key's hash selects a page of 4 KiB, which names the positions that it covers. A lookup skips to the start of a page only if it has reached its end,
whose hash identifies the log and the history. Nothing else is trusted, so the file needs no sync, and a trim, a truncation or a fill cannot make it wrong. A node keeps three numbers for each log, and nothing for a filter.

| Option | Why not, or why |
|---|---|
| Groups of 256 manifest entries | A trim or a fill renumbers them |
| A group ends where a segment's hash ends in a zero byte | It needs no setting, but each filter's name comes from the manifest or from the previous filter, so a cold lookup could not read them concurrently |
| A list of the filters in memory | It grows with the history |
| An exact index of hash and segment | Twice the size, and a table of pages. It would save the reads of 256 indexes in a group that has the key |
| **Groups by stream byte, and a filter without segment numbers** | Chosen. The names follow from a position. After `--segment-bytes` changes, the filters are built again, and segments that are far smaller than it share too large a group |

The pages follow the order of the indexes' buckets, so a build holds 4 MiB and reads each bucket about once, whatever the number of keys. Calculated for records of 1 KiB, a group has 16 million keys and a filter of 32 MB.
It accepts one absent key in 1,700, and one in 250 more through its 32-bit hash. So 250,000 segments take about 1,000 reads of filters and 1,200 of indexes. With records of 100 bytes the hash accepts 4% of the groups.
Segments of real size were not measured.

| `bench/history`: 1,004,000 segments, 278,000 local; a directory as the store, four cores, tmpfs, load average 83 on 32 cores | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| First append after a kill | 1.60 s | 1.51 s | 1.84 s |
| Oldest key, the first lookup after that restart | 0.88 s | 0.03 s | 0.77 s |
| Absent key, the second | 0.05 s | 0.01 s | 0.18 s |

No append missed, with a p99 of at most 7 ms and CPU steal below 0.1%. The spread of the first lookup is not explained. In one profile of such a lookup, half of its time was in the kernel's `pread` of one index, while the new process
was still touching its huge pages. A profile of the restart had a fifth of its CPU time in listing the directory. It no longer parses the names of the indexes, which was not timed by itself.

One run on a shared virtual disk had 292,000 segments, all local, and dropped the files from the page cache before each lookup. It had no miss, a restart of 1.16 s, and lookups of 0.81 and 0.14 s. The inodes and the host's cache stayed warm.
With groups of 32 KiB, 53 seeds built 12,000 filters and passed. The ordinary seeds are too short for one.

An earlier run had only 150,000 local segments, because the program had guessed their size. A seal has the sequencer's state, which grows with the producers.

**Independent test.** Four real nodes, with and without eviction, had their filters deleted, truncated, zeroed, reordered and swapped, among trims, moves, kills and changes of `--segment-bytes`. Over 7,000 lookups were all exact.
With frames damaged on every replica, and their indexes and all filters deleted, lookups failed explicitly. They found those records once the frames were intact again.

## Requests

[The estimate](backup.md#requests) had two GETs for each replica and object. A count shows three, for the envelope, the index and the frames. Each step of an eviction also reads the store's identity, and lists its objects unless
the node has that listing cached. The listings of 5,000 replicas do not fit that cache. Scaled as there:

| | Requests a month | Cost |
|---|---|---|
| Three replicas read 22 million objects | 200 million GETs | $79 |
| A daily step for each replica of a quiet log | 8 million LISTs and GETs | $44 |
| Steps of 64 MiB in the active logs; the busiest keep their listings cached | 12 million GETs, and up to 17 million LISTs | $5 to $88 |

That makes $608 to $691 with a year's retention, instead of $538, and misses the target of $500. One GET for each object would save $53, and steps of a month for quiet logs and of 1 GiB for the others about $100 more.
The rest must come from the collector's daily listing of all objects. None of these suffices alone, and none is built.

## An outage of the store

Three nodes with `--segment-bytes 64KiB --local-history-bytes 0` took 1,000 appends/s in eight logs for 440 s, on two cores with SeaweedFS, a proxy and the client. From second 75 the store was paused for 150 s, and then its
port refused connections for 150 s. All the while the proxy injected faults: 28 of 409, 911 of 503 (half of them after the effect) and 453 lost responses in 9,055 requests. To reach a collection, that build had
a `SegmentAge` of 40 s and a collector's `Interval` of 10 s. It ran once, with no CPU steal.

| Check | Result |
|---|---|
| Misses | None of 440,000, with a p99 of 13 ms. All were read back, and `weir verify` and `weir backup verify` passed |
| Gaps | None between the segment objects. Each node held 185 MB at the end of the outage, and evicted it afterwards |
| Orphans | No tail object was left. **Five of 208 segment objects were redundant**, with 12 MB beside 262 MB. Four probes had not reached the day after which they are deleted |

Those uploads took effect but failed for the leader, which then uploaded a longer range. Two changes prevent that:

- After an unknown result, the leader uploads the same object under the same name again. It keeps only the checkpoint and the end, and reads the frames anew.
- Before its first segment object of a term, it lists those beyond the mark. It adopts one that it has read whole, and whose end has the hash of its own stream there. Its own checkpoint follows.

| Option that lost | Why |
|---|---|
| The collector deletes a covered object | It would list every log's objects. It may have deleted tail objects on the evidence of the shorter one, and a restore may have planned its checkpoint |
| Only adopt | A paused store processes a queued PUT after the listing |
| Only repeat | A new leader, or a restarted one, does not know the name |
| Keep the failed object in memory | 16 MiB for each log, or a worker that no other log gets |

The same run with both had 1,000 keyed appends/s of 1 KiB, and a proxy that let abandoned requests take effect: 42 of 409, 1,230 of 503 and 627 lost responses in 12,865 requests. None of 440,000 appends missed, with a p99 of 21 ms and no CPU steal.
All were read back, and both verifications passed. Each node held 490 MB at the end of the outage, and evicted it. **The 211 segment objects had no gap and no overlap**, and no tail object was left. Three probes had not reached their day,
and 11 of 188 key objects overlapped another, with which they expire. A leader now repeats a key object too, unless it has several parts; that was tested only in virtual time.

**Independent test.** On three real nodes with `--local-history-bytes 0`, every PUT of a segment object got a 503 for 12 s at a time, and took effect at once or only after its repeat. Two runs each had two kills of the leader and two forced recoveries.
All 12,500 records of each were read before and after the late PUTs, and after a restore.

## Lost and damaged objects

| Fault | Found by | Repair |
|---|---|---|
| A tail object is lost | Its node lists its own, every 30 s to 9 minutes | Each replica with an uncovered tail uploads a segment object |
| A segment object is lost | Every 2 minutes a node lists those of its next replica. An eviction | Any replica uploads the frames again, and then a checkpoint |
| A segment object is damaged | That audit reads one random segment's objects. An eviction | The same |
| A frame is damaged on every replica | A read or a scrub | From a segment object, or else from the tail objects, whose directories a background job reads |

The audit has a fixed rate of requests, calculated at about $20 a month for 60 nodes. Reading all local history daily would have cost thousands for quiet logs, whose objects are small.
A damaged tail object is not noticed; the next segment object replaces it within 3 hours.

## Tests

A third of the seeds evict, each node with its own limit, and `lose-object` removes an object that every replica still has. Three mutations fail seeds: an eviction that trims, one that reads
no object, and a history that forgets the former. Fourteen more each fail a test of `test/virtual/backup`, one of them only after that test stalled apply.

## Independent test

Four real nodes ran with `--local-history-bytes 0`, against a directory and against SeaweedFS 4.18, under kills, pauses, erased directories, full disks, moves and clock steps of 300 hours. The checker compared each
acknowledged record through gRPC and Kafka, sampled HTTP reads, lookups and seeks, and reported a planted difference. All were exact, also after a trim inside a frame, a lowered and a raised retention, an undelete, a restore and
a change to one replica and back. With `--object-store none`, another URL or another key, reads and lookups failed explicitly, `weir verify` failed and appends went on.

Each of these lost records or gave a wrong answer in `test/virtual/backup`:

| Found | Fix |
|---|---|
| A recovered copy of the directories reached the store once. A window later, the original's own collector took the copy's history for the successor of its own | Only the history with the present catalog's `MinOffset` supersedes another. A cluster that finds a later recovery's catalog deletes nothing, and says so |
| A running copy deleted the history that it had replaced, or a log that it had deleted | Each node writes a *lease* every hour, with its catalog's position. No record is deleted while a lease of the last window is behind the boundary, or of another history |
| After a rollback, a discarded history superseded the one that the log had yet to copy | The same check of `MinOffset`. Nothing of a recovered log expires before its history has a checkpoint |
| A block-level copy trimmed, and the original's collector believed its checkpoint | A voter must confirm the first offset. Interleaved leases of two processes of one node stop all deletions |
| After a block-level rollback, reads returned the discarded records for newly acknowledged offsets | Overlapping objects must agree in the hash of their last common frame, or the read fails. So does the eviction, which keeps the right records local |
| A move skipped an object that was damaged, and then removed the only intact replica | A retiring replica reads its objects back, and the controller keeps it until then |
| A returning replica dropped the only intact copy for a snapshot that began later | It reads its objects back before the install |
| A later review: the progress of an interrupted check was kept by log, so after a forced recovery the returning replica skipped objects of the new history | It is kept by history and store end, and for a move by replica and history |
| An eviction read only its own bytes of an object. Reads also need the envelope, the index and the rest of the block | The check reads what a read does, without a cached envelope |

| Option that lost | Why |
|---|---|
| Never delete a history after a recovery of the catalog | Expired and deleted records would stay for good |
| A recovered cluster gets a new directory of objects | It reads the evicted records from the old one, whose collector may still run |
| The new replica reads all objects | The repair of a lost machine would grow with the history, and a later move from that replica would check nothing |
| The returning replica keeps its frames aside until the store answers | It needs a second persistent store for each log. So this snapshot waits for the object store, against H7; it happens only after the source has evicted beyond the replica's end |

Leases cost 43,000 PUTs a month for 60 nodes. They also keep the objects of an archive that is not filled yet. A side that is silent for a whole window counts as replaced: nothing can tell it from a lost cluster.
A replica that is unreachable when its move ends, and a store that a new replica inherits, are still removed without a check of their own.

The seeded checks of H1 and H3 had accepted a missing range whose first record was uploaded. They now examine its first record that is not.

`bench/history` replaces the runs that split segment files, which a manifest no longer allows. On two shared cores it had no miss and a p99 of at most 20 ms. With 28,000 segments on a disk, a restart took 0.44 s and a cold lookup 0.88 s.
With 256,000 on a tmpfs they took 1.98 s and 5.15 s, so that run failed its limit of 5 s. Each ran once.

## What remains

unchecked-drop and moves-need-store were fixed later: see [held-stores.md](held-stores.md).

| Bug | Why it is open |
|---|---|
| silent-original | A recovered copy cannot tell an original that has been stopped for a window from a lost one. Keeping that history for good would break the promise that deleted records leave the store |
| unchecked-drop | A node that returns after its replacement deletes the replica unchecked. A check needs the locations and frames of a log without a replica, and would hold that disk space while the store is down. It would not help if the node never returned: like any evicted record, these then depend on the store |
| moves-need-store | The alternative is to remove what may be the last intact copy without that check |
