# Idempotency keys in files

The files (`storage/keyindex`) were built first, with the frame format of cluster version 4. [The wiring](#the-wiring) came later and changed four parts of its plan.

A window of 24 hours is 173 million idempotency keys on a node: 8.3 GB in the sequencer's table, and 25 to 40 s of stalled appends after a
restart. A live key also blocks the trim of its record. The sequencer must stay in memory and deterministic, so it cannot read a disk.

## Who decides

The replicated state has two offsets, `keyFloor <= recentFloor`.

| Keys of records | Are | Checked by |
|---|---|---|
| Below `keyFloor` | Expired | Nobody |
| From `keyFloor` to `recentFloor` | In key files only | The leader, before it proposes |
| From `recentFloor` on | In every replica's memory, and in their frames | The sequencer, at commit |

The leader puts its result into the entry: a match (offset, payload hash, creation time), or "none below offset X". The sequencer tests a match
against the log's window at the entry's log time, so a lookup that waits in a queue is never stale. It refuses an X below `recentFloor` without
consuming a sequence number, and the leader searches again. An entry raises `recentFloor`, and the leader proposes it only
when a majority of the voters reports a durable key file up to there (H1). A snapshot's tail brings the keys from `recentFloor` on (H6).

## The file

A key file covers a range of offsets, and has the newest key of each hash in it. Its name has a nonce of the log, the range and a local
number, in a directory of the log. Replicas may merge differently, so ranges may overlap: a lookup takes the fewest files that cover the log.

| Part | Content |
|---|---|
| Partitions, in hash order | Up to 1,024 blocks, their index and their filter |
| Block of 4 KiB | Up to 113 keys of 36 bytes, sorted by hash. A key is the frame's annotation as it is |
| Block index | The first hash of each block |
| Filter | A binary fuse filter with 16-bit fingerprints, from `github.com/FastFilter/xorfilter` |
| Footer | The partitions' first hashes, offsets and sizes; log, nonce, range, the key with the highest offset, and the version |

Each part has a checksum whose seed covers the version, the log, the nonce, the range and the part's file offset. A new file is read back with
direct I/O and checked key by key before it gets its name, whether it was written, merged or imported.

A filter only ever sends a lookup to the disk. The answer compares all 128 bits of the hash, and then the payload's: among the 400 million keys of the busiest log's day,
two collide with a probability of 2e-22, and even then a different payload gets a conflict and is not dropped.

### What changed from the first design

| First design | Now | Why |
|---|---|---|
| One filter per file | One per partition | Building a fuse filter needs all its keys, and 39 bytes for each: 2 GB for an eighth of the busiest log's day. A writer now holds 4.5 MB, and the filter has 19.0 bits per key instead of 18.1 |
| 4 hash bytes per block in the index | All 16 | A client can choose keys with one prefix, which would span many blocks. It costs 0.14 bytes per key instead of 0.04 |
| First and last creation time in the footer | The last key | A key from before the upgrade has an expiry instead, which only the sequencer can judge |
| The name is a function of the range | It also has a number | A lookup that holds a damaged file's index must not read the blocks of its replacement |
| Four neighbours of a class merge, up to an eighth of the window | See [Merging](#merging) | It left 31 files, or 6,000, and not the 14 that were calculated |

## Measurements

`go test ./internal/storage/keyindex -run '^$' -bench . -keys 200000000`, on two cores of an AMD EPYC with ext4 on a virtual disk. Other
jobs kept the machine's load between 30 and 85, and CPU steal was below 0.1% during the run with 200 million keys. So the counts are exact and
the times are pessimistic. A range is that of three runs. The keys are uniform, as hashes are, and in 15 files of equal size.

| | 20 million keys | 200 million |
|---|---|---|
| Open, which reads no file | 95 to 106 µs, 11 KB | 98 to 107 µs, 11 KB |
| Heap with filters and indexes, per key | 2.55 bytes | 2.55 bytes |
| Loading them from the disk | 0.2 to 0.3 s, and 0.8 s in an earlier run | 1.1 to 1.9 s |
| A new key, by `ProveAbsent` | 2.3 to 2.6 µs | 4.0 to 4.1 µs |
| A new key, by `Lookup` in batches of 64 | 3.4 µs (one run) | 11.6 µs |
| A repeated key: one read, from the page cache; from the disk | | 17 to 21 µs; 129 to 252 µs |
| Writing, per key, with the verification | 214 to 267 ns of CPU, 286 to 355 ns in all | |
| Merging four files, per key | 344 to 355 ns of CPU, 514 to 555 ns in all | |

A key takes 38.8 bytes on disk, and 41 in a file of 1,000 keys. The smallest file has 4 KiB. For a node, that gives:

| | 24 hours, 173 million keys | 7 days |
|---|---|---|
| Disk, without and with the eighth that awaits expiry | 6.7; 7.6 GB | 47; 53 GB |
| Filters and indexes of all replicas; of the leaders only | 441; 147 MB | 3.1; 1.0 GB |
| Indexes alone, of all replicas | 24 MB | 171 MB |

The memory also grows by that eighth. A merge needs room for a second copy of one log's eighth.

`ProveAbsent` is bound by cache misses, three in each filter. Finding all filters first and then probing them lets the misses overlap: 1.5, 2.0
and 2.0 µs against 2.3, 4.1 and 4.0 in alternating runs. `Lookup` still goes file by file, because it gets only the keys that a filter has admitted.

### What stays in memory

| Resident | Bytes per key | Reads per new key | Time per new key, from the disk |
|---|---|---|---|
| Nothing | 0 | 30 | 4.1 to 5.0 ms |
| Indexes | 0.14 | 15 | 2.2 ms |
| Indexes and filters | 2.55 | 0.0001 to 0.0004 | 4 µs |

So a leader needs its filters: without them one goroutine checks 450 keys a second. Followers need none. A new leader of a log with 20 million
keys reads 50 MB, and answers exactly, though slowly, in the meantime. If the budget is short, indexes and then the filters of short ranges go
first, because each saves one read whatever its size. [Whole failovers](#filters-on-all-replicas-on-leaders-or-nowhere) confirm that.

### The filter

One filter for each 115,712 keys, and 16 million keys in all, so that a query misses the cache.

| Filter | Bits per key | False positives | New keys that read, with 15 files | Build | Query |
|---|---|---|---|---|---|
| **Binary fuse, 16 bits** | 19.0 | 0.0016% | 0.02% | 70 to 99 ns | 143 to 165 ns |
| Binary fuse, 8 bits | 9.5 | 0.39% | 5.7% | 48 to 89 ns | 79 to 152 ns |
| blobloom, as in the store | 12 | 0.44% | 6.4% | 10 to 12 ns | 87 to 116 ns |
| blobloom | 19 | 0.040% | 0.6% | 14 to 18 ns | 89 to 129 ns |
| blobloom | 32 | 0.007% | 0.1% | 27 to 30 ns | 105 to 134 ns |

The fourth column is calculated from the third. Above 1%, the disk's latency would be the p99 of appends, which rules out the two small filters. At
equal memory, the fuse filter has 25 times fewer false positives than blobloom, which is faster to build and needs no partitions. The library
trusts the sizes that it loads, so the package checks them. Its construction can fail for chosen keys; such a partition gets no filter. A stored file
in `testdata` detects a version of the library that hashes differently.

### Merging

The first rule was wrong twice. Files stop growing once four of them exceed an eighth of the window, which leaves up to 32 of them. And if
seals differ in size, four neighbours rarely share a class. Now time is divided into periods of an eighth of the window, and the files of a
period that has ended become one. In the current period a file counts to the highest class among itself and the later files, as in Lucene's
`LogMergePolicy`, and four of a class merge. `TestMergePolicyBoundsFilesRewritesAndExpiry` simulates it:

| Seals per window | Keys per seal | First rule: mean and most files; writes per key | Now |
|---|---|---|---|
| 24 | Equal | 24, 24; 1.0 | 9.7, 10; 2.0 |
| 400 | Equal | 28, 31; 3.0 | 12, 16; 3.9 |
| 6,400 | Equal | 31, 37; 5.0 | 15, 22; 5.9 |
| 400 | 1 to 65,536 | 377, 388; 1.0 | 12, 18; 3.6 |
| 6,400 | 1 to 65,536 | 6,067, 6,097; 1.0 | 15, 26; 5.5 |

So a key of the busiest log costs about 230 bytes of writes and 2 µs of CPU in its life. At 2,000 keys a second that is 0.5 MB/s.

### Pebble's sstable package

A trial with v2.1.7, 4 million keys, no compression, a Bloom filter of 19 bits and no block cache:

| | sstable | Key file |
|---|---|---|
| Bytes per key | 41.9 | 38.8 |
| CPU per key written | 625 to 683 ns | 214 to 267 ns, with the verification |
| The writer's heap | 4 bytes per key, for the filter | 4.5 MB |
| A hit from the page cache | 3 reads, 12 to 14 µs, with the file kept open | 1 read, 17 to 21 µs, with 15 filters and opening the file |
| A block written to another block's place | **103 keys reported absent**, with no error; `ValidateBlockChecksums` passes | An error |
| Modules linked | 28 | 1 |

The misdirected block decides it: its checksums do not cover a block's position, so a payment would be stored twice. A block cache would remove two of its three reads.

## Tests

A seeded model compares a set with a map under seals, merges, expiry, imports from a peer that merges differently, budgets, restarts, power
losses, bit flips, bad sectors, and truncated or missing files. 300 seeds gave no wrong answer; 8 of them ended before any file had expired, and
so failed the run's check of its own workload. Other tests cut the power before each operation, and fail each one. The tests detected all of 26 faults
that were put into the code by hand.

- Failing each operation found that `vfs.CreateDirectory`, if it is repeated after a failure, does not sync a parent that the first call
  created. A power loss then took all files. A set therefore creates only its own directory. The data directory had the same fault, and
  `vfs.CreateRootDirectory` now syncs all its ancestors before the first start.
- Damage is known only in memory. After a restart, the small files that repair a large one look redundant. So no file is removed before the
  files that cover it have been read in full.

## The wiring

| Plan | Built | Why |
|---|---|---|
| A file for each sealed segment, from its index | The leader proposes each file's end, and replicas write it from the sequencer's table | A log of 10 appends/s seals every two hours, so 500 of them would hold 36 million keys. The table also has the keys on a replica with only a tail, and the engine needs no change |
| The leader finds the expired files and proposes the floor | The state has up to 17 marks of offset and log time, which raise the floor by themselves | No disk read and no entry. A log whose every copy of some keys is lost also heals when they expire |
| A forced recovery changes the nonce, and rewrites every file | The nonce stays. A directory belongs to one replica ID, peers answer only within a generation of terms, and the survivor cuts its files at its end | A rewrite takes 7 s for 20 million keys. And a replay passes through both nonces, so it could not tell which files are obsolete |
| A leader without a file, or with a slow disk, hands over | It also asks a peer to search, after 50 ms | A hand-over takes a second to be decided, and discards the filters |

A log files its keys when they exceed 1/64 of the free key memory on any member's node. That is the dynamic threshold of the other budgets: the largest logs file first, and 100
logs under a Zipf load kept 30 to 45 MiB of 192, at 7 and at 70 million keys. It also files after a segment, so that a restart and a tail read little; after half of the retention, so that
keys delay no trim; and after two minutes. With 5,000 logs and 3 million keys, that left 5,011 files, no recent key and no open key file.

A keyed entry gains 8 bytes, or 28 with a match. They follow the records, in capacity that the payload already has.

### Wrong guesses

- **Ten minutes for quiet logs.** Four tests of a lowered retention on a completely full disk failed with the new default window: one key held back
  its segment, and no key file could be written. Two minutes is the old default window, so that case is no worse than it was. It costs 500 active logs 4 files a second.
- **Counting the bytes since the last file.** A log with much unkeyed data then filed each rare key at once. They now count from the first key.
- **A fixed delay before asking a peer.** A log runs one search at a time, so on a stalled disk the second batch waited for two delays, and a deadline of 400 ms was
  missed. After one slow search the node asks peers at once, until a local search is fast again.
- **Posting a search's result like a checkpoint's.** A busy loop takes those with its next iteration, while the log's appends waited.
- **The scheduler's classes.** In `maintenance`, merges got 1% of the WAL's bytes, and held the merge slots meanwhile. In `apply`, the files of 16-byte records were 160 of
  540 MB, beside a minimum share of 453 MB. Writes now never wait, and merges are in `snapshot`. The gain was within the noise of the machine's shared disk.
- **A trim that is ahead of the state ends keys.** That held while no trim passed a live key. An upgraded log now files those keys instead.

### On real processes

`bench/keys`, with all processes on four cores of a machine whose load was 30 to 100 and whose disk was shared. CPU steal was 0 in the scripts that record it. The load is open loop:
5,000 appends/s of 1 KiB to 100 logs, Zipf 0.8, of which 1% repeat a key of any age. Retention had removed nearly all those records. The memory limit was 4 GiB.
No run had a missed append or a wrong answer. Three replicas of 200 million keys did not fit on the disk.

| | One node: 20 million keys | 200 million | Three nodes: 7 million | 70 million |
|---|---|---|---|---|
| Disk bytes per key | 38.7 | 38.8 | 36 | 38.7 |
| Recent keys; filters; live heap without the filters, in MiB per node | 11; 48; 92 | 13; 481; 106 | 30; 5; 102 | 34; 56; 109 |
| CPU time per append without keys; with, in µs | 39, 41; 45, 48 | 39, 40, 29; 47, 49, 50 | 288, 276; 265, 284 | 340, 323, 266; 424, 268, 289 |
| p99 without keys; with, in ms | 21, 22; 848, 352 | 11, 24, 1,740; 18, 16, 69 | 7, 8; 65, 22 | 44, 46, 35; 49, 37, 11 |
| Longest wait at a power loss on all nodes | 0.6 s | 1.0, 0.8 s | 1.3 s | 2.0, 1.7 s |
| At a leader's kill; restart; fsyncs of 200 ms | | | 52; 77; 61 ms | 139; 103; 77 ms |
| At a replaced disk, which was complete after 44 s | | | | 1.3 s |

The runs on three nodes preceded the event loop's wake-up for a search, and batching by load. The p99 is not settled: stalls of the whole node occurred with and
without keys, but more often with them. Removing merged files from a file system with `discard` is a suspect. The runs with 29 and 50 µs overlapped with a test on the same cores.
With 5,000 logs on three nodes, a power loss cost 4.1 and 4.4 s, of which 3.6 and 3.9 s passed before a node was ready. There was no run without keys to compare.

With a limit of 1 GiB, 100,000 keyed appends/s of 16 bytes got no `BUSY` in two runs of 80 s, and 4% in a third. The backlog's share of memory holds 2.6 s of that load.
Five of nine shorter runs got `BUSY` for the backlog too, and none of four without keys. Checkpoints then waited for the disk scheduler, whose window had closed, or for `syncfs`.

### The p99, and a restart with 5,000 logs

The restart's target is still open. The first runs shared their disk with other programs, at a load average of 30 to 45, with all processes on four cores.

| 5,000 appends/s for 8 s, alternating | p99 without keys, ms | With keys | Of the repeats alone |
|---|---|---|---|
| Retention of 256 KiB | 8.1, 7.8, 13.0 | 29.8, 9.8, 11.6 | 30.1, 12.6, 6.2 |
| Retention of 1 GiB | 55.5, 14.0, 12.6 | 5.9, 15.7, 72.9 | 6.4, 17.4, 76.7 |

The guess was that the 1% of repeats, which read the disk, are the p99. They are not: their median is 0.2 to 0.5 ms higher, and the slowest 1% of all appends fall into a few stalls of the whole node. In the worst run of the first row those came every 2 s.
With that retention a busy log wrote a key file each second, at two syncs and a later removal. Files are now 5 s apart unless memory is short. Its gain is below this machine's noise, and needs an idle one.

With 5,000 logs and 1.5 million recent keys, appends resumed 3.0 to 4.1 s after a clean restart, and up to 4.9 s after a power loss. A node used 3.6 s of CPU time, and had about one core: 20% to load keys, 17% to open stores, 6% to insert
the keys, and the rest spread thinly. A restore now sizes each log's index once, which halved the insertion, from 182 to 203 ns per key to 70 to 113.
Presizing the loaded keys changed nothing measurable, and was not kept. On four busy cores, the longest wait stayed between 3.3 and 5.3 s with and without either.

Six alternating runs on an idle machine followed, with three nodes on six cores and up to 10% of CPU steal. The first timed out after these measurements, so its steal is unknown.

| | Before that change | After |
|---|---|---|
| Longest wait at a power loss, with at least 0.2 s before the start, s | 4.4, 5.8, 4.0 | **3.9, 3.7, 4.3** |
| p99 of 4 s without keys and with them, beside a million keys, ms | 9.0 and 10.2; 18.9 and 4.6; 5.1 and 5.6 | 6.0 and **7.8**; 6.6 and 7.0; 5.5 and 5.6 |

### Filters on all replicas, on leaders, or nowhere

The same load on three nodes with 10 million keys. The leader of the busiest log is killed after the key files have left the page cache. The commit "Keep key filters on all
replicas or on none, for a comparison" has the other two designs.

| Filters | MiB on the three nodes | Longest wait | With every disk limited to 40 MiB/s |
|---|---|---|---|
| All replicas | 72 | 52, 70 ms | 61, 84 ms |
| **Leaders** | 24 | 48, 43 ms | 721, 772 ms |
| None | 0 | 51, 171 ms | Half of the appends missed |

Leaders only needs a third of the memory, without which 7 days would need 27 GiB. But a new leader must read 2.55 bytes for each key before it is fast, so on slow disks
with ten times the keys it will probably miss appends. So a follower that writes a file now loads its filters too, while a quarter of the budget stays free, and gives them up below an eighth or when a leader lacks room.
That is the first row while they fit, which at the default limit is up to about 150 million keys on a node, and was not measured again.

### Left

- An import resumes after a broken connection, but not after a restart or from another peer. The largest file has an eighth of a log's window.
- One damaged block takes its whole file out of use, so two damaged copies do not make a good one.
- The predicted growth is in memory, and starts from zero after a restart.

## Independent test

Real processes on four cores, with segments of 64 KiB or 4 MiB so that most keys were only in files. Two Go clients pipelined new keys, repeats of any age,
conflicts and appends without a key. The checker required one offset for each key, one key for each offset, each client's order, and an end offset that leaves
no room for a second copy. At the end it repeated every key. It reported the missing `original_offset` below. Scripts with HTTP and the CLI showed the others.

| Run | Result |
|---|---|
| 11 runs of 100 to 110 s on five nodes, with three logs at 500 or 2,500 appends/s each: kills, freezes, power loss on one or all nodes, erased and old directories, slow and full disks, loans, moves, damaged and deleted key files, changed windows | 3.4 million keys; no wrong answer, and each was repeated at the end |
| Windows of 4 to 60 s, changed between 14 kills | 12,500 duplicates and 7,900 expired keys; none expired early |
| A rolling upgrade from v0.3.0 under load, then an erased node, a restart of all, and a raise for keys of v0.3.0 | Every key kept |
| Old copies of all directories; damaged WALs on all nodes; a lost majority; all disks full; deletion and recreation | Every key of a kept record or key file kept, and no other |
| Every copy of a trimmed log's key files deleted | `BUSY` and `key-files`, until the window was lowered for a moment |

| Found | Now |
|---|---|
| A forced recovery verified and fetched the survivor's key files only after it had dropped the other replicas. With one damaged block in each of the survivor's files, 10 to 28 of 67 repeats were stored again, although a running replica had every key. A reduction to one replica did not verify them at all, and then refused keyed appends | Both repair the key files along with the records. A recovery needs `--from` to lose keys |
| After `rm -r` of a log's directory of key files, its nodes wrote no file until a restart, so a log with all its records refused keyed appends | The next write creates the directory |
| In the seeded runs, a damaged file whose start had expired was never removed, because its replacement began at the floor. `weir verify` failed until it expired | Only its unexpired offsets need a replacement |
| A restore stored 55 of 60 repeats to a trimmed log again, and said nothing | It warns. The keys are still lost |
| A node of v0.3.0 sends no `original_offset`, which then reads as 0 | In the changelog |
| The status said that a replica without key files "lacks 0 bytes of history" | It names them |
| While a search cannot succeed, appends without a key and cursor updates took 0.9 s, behind keyed ones | After 10 ms, the leader scans its queue and proposes the appends of other producers. Refusing after one failed search would turn a peer's restart into `BUSY` |

That refusal can be needless. A replica removes expired files before a checkpoint has their floor, so one that crashes just then lacks them until
it learns of the commit. With a window of 3 s and a shorter retention, 4 of 18 recoveries needed `--from`. A day's floor rises every 90 minutes.

The test that replaced `TestLongIdempotencyWindowIsReportedAndCanBeLowered` left the refusal of keys and the problem `idempotency-keys` untested.
`TestKeysThatCannotMoveToFilesAreRefusedAndReported` covers them again.

## The hash of a key

v0.3.0 hashes a key with XXH3-128, whose collisions can be constructed. Whoever chooses keys and payloads could thus make a log drop an append. An upgraded log uses 128 bits of SHA-256:
a collision with a given key takes 2^128 steps, and one between two chosen keys 2^64. The payload's hash stays XXH3-64, because it only tells a repeat from a conflict of the same key.

The keys of v0.3.0 have only their XXH3. While one may be live, the leader searches for both hashes, in its memory and its files, and passes a legacy match in the entry like one from a file. That
needs no new format: the set of legacy keys is final once the upgrade entry is sequenced. So a leader that does not yet know whether its next entry follows the upgrade entry, or which keys precede that, lets keyed appends wait for
one commit. A log that never had a key waits for nothing, and searches once.

| Option that lost | Why |
|---|---|
| The key's text in the file | 30 or more bytes per key, and blocks of variable size |
| Keep XXH3 for the lookup, and put a secretly keyed hash of the key into the payload's hash | A collision still refuses a payment, and the secret must survive every salvage |
| Both hashes in each entry | 16 bytes, a flag, and a second lookup on every replica |

## Late appends

A new leader refused a keyed append that was sent over a second before its term, because it did not know the earlier windows. The state knows which keys have expired, and log time is never faster than a clock. So the append is now
in time if no key younger than it has expired, once the leader has sequenced the earlier terms. The first version stored a key twice in `TestDelayedKeyedAppendIsRefusedByALeaderThatHasJustStarted`: a forwarder
reports every time before the leader's start as the same, so such an append has no known age, and is still refused.

## Forced recoveries

A recovery verified the key files only of a running replica. A survivor without a WAL, or one that could not start, now gets them from the reachable replicas first, into the directory that its salvage adopts. The required range is that of its checkpoint, or else
of a peer. The response and the command report a loss that `--from` accepts.

With neither, a missing first file looked like an expired one (recovered-keys). Three kinds of evidence were weighed:

| Evidence | Result |
|---|---|
| An empty file whose name has the required range | Chosen. One rename for each new file or floor, and no sync. It shows any lost file, and no expired one |
| The state in the last seal | Used only if the directory is lost too. It can name files that have expired since, and lacks those that came later |
| Report a loss whenever records are trimmed and nothing is known | Rejected: it would refuse the recovery of every log that never had a key |

What remains is a node without a WAL, a peer, a key directory and a seal that names a file. Nothing on it then shows that keys existed.

One run in about 660 had lost keys without a refusal. The guess was that the verification used a state that the replica had yet to publish. But that happens in its first iteration, and 1,600 further runs did not fail. A replica that had not started at all was
skipped too. Both now make the command ask for a repetition, so no state of a replica passes unverified; which of them that run met is not known.

## Options that lost

| Option | Why |
|---|---|
| Pebble or another LSM tree for all logs of a node | One more WAL, compaction outside the disk scheduler, and no file that a peer can fetch for one log. A move would scan and rewrite a range |
| Search each sealed segment's index | A log of 5 MB/s seals 6,400 segments a day. Keys must also outlive their records |
| Let every replica search at commit | The sequencer would wait for disks, and a missing file would stop a log |
| A filter alone, or a short fingerprint | A false positive drops a payment |

## What the format provides for it

- A key stores its creation time, so a file never changes when the window does.
- The sealed index lists the segment's keys, so a lost file is rebuilt without reading records.
- A frame's annotation has a 16-bit size, which leaves room for the key's text.
