# Idempotency keys in the backup

A key lives for a day, and its record may not. A restore kept only the keys of retained records: it stored 55 of 60 repeats to a trimmed log again.

## Decision

A *key object* has the live keys of a range of offsets, in hash order, without the index and filter of a [key file](key-files.md). The leader writes it from its files, and a third mark in `CommandRecordUploads` says how far they reach.

- It is due once the segment mark, or a trim, has passed the key mark. That is at most two uploads for each upload of segment objects: by calculation up to $90 a month at the target, beside $355.
- Retention waits for the mark. So each key of a checkpoint is in a key object, or in a frame from its first offset on.
- A new history or a restored log has no mark, and uploads all its files again. Its first checkpoint can precede them; a restore then warns, and the log [refuses keyed appends](restore-in-place.md#what-a-restore-reads).
- A restored state has no recent key. Each voter writes its key files before it installs that state: from the objects up to the checkpoint's mark, and from the frames after it. A later object may lack a key that was live at the checkpoint.
- A replica takes a missing range from the objects if no peer and no local record has it.
- The collector lists all key objects daily, and deletes those below the key floor of the last checkpoint before the restore window.

| Option that lost | Why |
|---|---|
| Upload each key file as it is | A file every two minutes for 10,000 logs is 216 million PUTs or $1,080 a month. The largest has 1.5 GB, and objects are built in memory. Its checksums bind the log's ID, so a restore rewrites it anyway |
| Keep segment objects until their keys expire | A restore reads 1 KB for each key of 36 bytes, and keys would hold erased records |
| Take the keys from the frames of each segment upload, without a mark | It misses the keys whose records were trimmed before the history began |

## Left

- The keys after the mark are read from frames: up to 64 MiB or three hours of each log.
- A restore joins small objects into files of 131,072 keys, and merges those in the background. The busiest log's day begins as about 2,400 files. At the rate below, its 400 million keys would delay its first append by six minutes.
- A damaged key object fails `weir backup verify` and the restore of its log until it is [uploaded again](bug-bucket-6-lost-tails.md).

## Independent test

Three real processes on four busy cores, with segments of 64 KiB and a store in a directory. Three Go clients sent new keys, repeats of any age, conflicts and appends without a key. The checker required one offset for each key,
one key for each offset, each client's order, and an end offset without room for a copy. After each step it repeated every key. Against an empty log it reported all 14,966 of them.

| Run | Result |
|---|---|
| Three rolling upgrades from v0.3.0 with windows of an hour and 7 days, under kills, freezes and power losses. Then a retention of 200 KiB, erased nodes, deleted key files, the restore of a log, an undelete, the loss of all key files, and the restore of the cluster | 37,000 to 45,000 keys each, of both hashes; no wrong answer |
| In one of them, a forced recovery after all nodes had lost their WALs | Every key kept |
| 8 million keys of one log, whose records were removed | The restore took 7.6 s and 243 MB of resident memory, and an undelete 5.1 s. 3,300 sampled repeats were duplicates |
| Windows of 2, 4 and 12 s, with 22 faults, among them frozen majorities | 17,000 records, none stored twice |
| 13 million keys with `--memory-limit 256MiB`, and a kill of each node | Filters took at most 27 of their 31 MiB, and a node 202 MiB. No miss |

One bug was found. A deletion waited only for segment objects, so a log that was deleted within seconds of its restore, undelete or forced recovery had no key objects. Its undelete warned, and lost the keys of removed records.
The deletion now waits for them. Six seconds after the restore of 8 million keys, it took 9.6 s.
