# The bug scripts of v0.3.0 on the new formats

82 scripts reproduce the bugs that were found before v0.3.0, on real nodes. They are not in this repository. 77 held at ffa0747. Since then the stored format, settings,
offsets, the catalog, the Go client and admission have changed, so all ran again, twice, on an overloaded machine.

| Commit | Hold | Of the 77, these failed |
|---|---|---|
| 2ae23986 | 77 | storage-4 |
| cc467ea3 | 77 | storage-4 |

storage-4 holds since 925199a6, in three of three runs; see below. Six other scripts that damage segments were repeated with that change, and held.
kafka-log-8 now holds: Sarama [gets an error](offset-reuse.md) instead of skipping records. The known issues journal-4, kafka-log-6 and kafka-groups-3 fail as before.
So does operator-11, which omits the documented `weir log recover`. In the first run, storage-6 and storage-7 had to be repeated after `mkfs.btrfs` was installed.

## Replaced scripts

Two scripts assume dense offsets, and fail for that reason. Each copy holds, and reports its bug on v0.2.0. No script needed a change for file names or frames.

| Script | Change |
|---|---|
| operator-1 | It used the first offset after a recovery as an index of the list of records. It now compares the whole list with the 100 earlier and the 100 later records. |
| kafka-groups-10 | It waited for offset 99 of a recreated log, and now waits for that log's last offset. Besides 60 it commits the log's first offset plus 60, because the gap alone refuses 60, which would hide a commit to the wrong log. |

## The regression: a slower repair

storage-4 deletes all segment files of a replica with 4 GiB, and allows 100 s for their repair. No answer was wrong, but two of four runs exceeded that time.

A store without segment files has no manifest, so the range opens as one segment. A long repair [writes in reverse order](store-damage.md), and so met each header last.
It then copied that segment to its own file. The forward pass now collects the headers, and each file is created before its frames are written.
Keeping the manifest was rejected: only a file's name confirms that its entries are not those of a truncated history.

Each row is one pair of simultaneous runs.

| | Repair | ffa0747 | CPU time of the node | ffa0747 |
|---|---|---|---|---|
| With the copy | 97 s | 73 s | 72 s | 33 s |
| Without | 83 s | 76 s | 49 s | 30 s |

The remaining difference was not profiled. Test: `TestRepairOfALostStoreWritesToTheFinalFilesAndResumesAfterACrash`.

## With tails and compressed batches

All 82 ran again at d7dbc247, six at a time on five shared cores of an overloaded machine. 72 hold unchanged, and five more in a replacement. operator-5 has regressed.
The other four are journal-4, kafka-log-6, kafka-groups-3 and operator-11, as before. Three were repeated: storage-6 and storage-7 after `mkfs.btrfs` was installed,
and operator-7, whose result message had listed a directory while the node removed it. The replacements are the two above and these:

| Script | Cause | Change |
|---|---|---|
| clients-3 | The Go client compresses its 4 MB of one letter to less than the retention of 1 MiB | The writer has `WithCompression(false)` |
| flow-4 | It waits for a paused follower, which now takes a tail between two samples | It also accepts a follower that lacks history, and lowers its link to 200 KiB/s before the kill. Appends then fail in all ten samples, and `weir status` exits with 1 in each |
| kafka-log-2 | Its KafkaJS consumer crashes on franz-go's snappy batches, which v0.3.0 decompressed. The changelog has that step | franz-go uses gzip |

### operator-5: a survivor with a tail

A follower has 1,000 records and a cursor at 900, misses 15,000 records, returns on a slow link, and then is the only survivor. With ffa0747 it was receiving a snapshot,
and the recovered log kept its records. At d7dbc247 it had taken a tail, so the recovery [refused without `--from`](missing-ranges.md#forced-recoveries). With that flag the cursor
was kept, the 1,000 records were in an archive, and a read from the cursor reported their loss. The log itself was empty, because nothing was appended after the tail's start.

That was older-records in the known issues. The recovery now [rolls the tail back](missing-ranges.md#the-rollback-of-a-tail).

The test of that case stopped virtual time. A read repeated its view without a delay while the store had removed records whose trim the log had not yet committed. It now waits 1 ms.

## With the rollback of a tail

All 82 ran at 77ba4961, four at a time on three shared cores. 73 hold unchanged, including operator-5 and storage-4, and the same five in their replacements.
So all 77 of ffa0747 hold, and kafka-log-8 too. journal-4, kafka-log-6, kafka-groups-3 and operator-11 fail as before. No case was repeated.
