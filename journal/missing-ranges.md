# Tails and missing ranges in the store

## Problem

A snapshot copied the whole stream before its replica followed, and had to outrun the writers. [The model](tail-model.md) allows a replica to skip
records. The store, its manifest and a dozen searches assumed one contiguous stream, in which absence meant a trim or damage.

## Where a missing range lives

Only the last option was built.

| Option | Why not, or why |
|---|---|
| A list of ranges in the checkpoint | A store without its WAL, and an archive, would show a range as damage. Every fetched segment would need a WAL record, ordered with its file |
| One store for each run of local frames | Imports work unchanged, but each pause leaves another store. Merging two renames every file of the history, and every query needs a loop over stores |
| A segment with a reserved salt and an empty file | Chosen. A segment ends where the next begins, so restarts, trims, the manifest and archives needed almost no change. One check in the lookup of a segment gives every query its error |

A fetched file shortens its range by getting its name, so a fill has no second record that could disagree.

## The direction of a fill

The first plan was forward, because the manifest only appends. But a replica of another history can continue the range's start with frames that verify,
and a masked frame would then prove that it belongs there. Only the hash at the range's *end* is trusted, so a forward fill verifies nothing until its last byte.
Backward, each piece is confirmed by itself, the newest records come first, and records that expire meanwhile are never fetched. The price: if
nobody has the end of a range, its beginning cannot be fetched either.

The manifest therefore needed insertions. Restoring the later entries to memory for each piece is quadratic. It now keeps free slots before the entry of a
range, and doubles them: 100,000 insertions take fewer than 110,000 writes, and the store keeps four segments in memory throughout.

## What a tail must bring

- **Acknowledged records.** The receiver replays its unapplied WAL entries to find where its stream would end, and the source skips nothing before that byte.
  Applying them first was rejected, because slow apply is a cause of the pause, and uncommitted entries cannot be applied. The replica refuses the tail if its last entry has changed since.
- **Recent keys.** Starting the tail at the oldest would copy up to a segment for each log. The log's one `.keys` file cannot serve the old and the new checkpoint
  across a crash. So each range has its own file, in place of its index.
- **Nothing of the open segment.** Its 64 MiB for 100 logs would take minutes on a slow disk. The stream continues in a file with a local salt.

I first left such a segment in two files, as after damage. The seeded runs compare the files of all replicas, and failed in 2 of 40 seeds. A join now copies the
segment once its successor has begun, which costs one more read and write of at most two segments for each tail. It cannot append to the first
file instead: a torn write of its last block would destroy frames of which no checkpoint has a copy.

## Forced recoveries

The survivor with the newest entries can be a tail, while an older replica has its history. So the plan first lets it fetch. If a range stays missing, no
new replica could ever get the history, and H1 would keep the log at one voter. The recovery then needs `--from`, archives the survivor's earlier records, and starts the log
after the range. That reuses the local trim of a full disk, which the leader later proposes.

### The rollback of a tail

That rule [gave up a whole history for an empty tail](regression-scripts.md#operator-5-a-survivor-with-a-tail), which v0.3.0 had kept.

| Option | Why not, or why |
|---|---|
| Keep both sides, and turn the range into a gap of offsets | Every frame of the tail would need a new position and hash. The log would also have a producer's later records without its earlier ones |
| Always keep the older side | One old record would displace hours of new ones |
| A flag for the side | The dry run already shows the result, and the other side is archived |
| Keep the side with more records | Chosen. It needs `--from` unless no reachable node has a record after its first missing range. A whole history that is at least as long goes first |

The catalog needs no new field: a recovery whose offset is not beyond the range's start, and that gives up no prefix, reports the loss of everything after it.
The survivor archives its later frames and unapplied entries, installs a salvaged checkpoint that ends at the range, and then truncates its store. After a crash before that truncation the
later segments are unconnected, so the repeated command archives them once more and removes them.

The salvage starts from the tail's state, which has the newest cursors, and limits its cursors, gaps, marks, key floor and uploads to the new end. The verification of the key files stops there too.
Evicted records count for the older side. The first version required a local one, and so missed every node that evicts up to its range. Without a last frame, the total size is only an upper bound.

unapplied-holder stays. Its holder has the end of the range only in WAL entries, and a source serves only applied frames. The receiver's hash would prove replayed ones,
but every lagging source would then replay its backlog for each request of a fill. That was not built.

**Independent test**, in virtual time: a survivor with evicted history and a tail of 15 records lost its power before each write of the recovery, in 284 runs with two limits of local history. Each time the older records and their keys remained,
the tail was in an archive, the other keys were stored again above all former offsets, and a restore of the recovered log agreed.

## Results

Three processes and the load generator on four shared cores, with data on a tmpfs and default limits but 2 GiB of memory. One follower is killed, the history
is written, and the follower starts again beside 10,000 keyed appends/s of 4,000 bytes, or 40 MB/s. It is a spare once it replicates within 8 MB of the leader. Every
record was read back, no append missed, and CPU steal was at most 0.1%. Memory limited the history to 2 GB, a tenth of S2.

| History | Follower's disk | A spare after | History complete after | Highest backlog |
|---|---|---|---|---|
| 20 MB, three runs | No limit | 0.17, 0.18, 0.22 s | 0.7 s | 17 MB |
| 2,000 MB, three runs, alternating | No limit | 0.18, 0.24, 0.22 s | 2.0 to 2.3 s | 17 MB |
| The same with v0.3.0, one run | No limit | 1.75 s | The same | 17 MB |
| 200 MB, three runs | 95 MB/s, of which following takes 85 | 0.23, 0.11, 0.16 s | 34.9 to 37.5 s | 33 MB |
| 1,000 MB in 100 logs, at 4 MB/s, two runs | 40 MB/s | 0.58, 0.51 s | 38.2 s; the first ended earlier | 22 MB |

The times without a limit include the start of the process. One run with 95 MB/s had the follower on a disk that other tests were using. It was paused three more
times in 55 s, and was no spare in 6% of the samples, but its missing bytes fell from 331 to 22 MB. A run on that disk
without a missing range was paused too, so the fetch was not the only cause.

## What stayed

Following the moving end, `Split` and the trims during an import remain, because internal logs, restricted replicas and cluster version 3 need whole snapshots.

If a range's file is lost before the manifest lists it, the range looks like a lost segment. Reads report damage, and the repair fetches it.
