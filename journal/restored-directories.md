# Restored, absent and damaged data directories

## The problem

v0.1.0 recognised a copy by the inode and change time of `identity.json` and by the inode of the newest WAL segment.
That erred in both directions, and two other rules gave up intact data. Each row is a test in `test/safety`.

| Steps | v0.1.0 |
|---|---|
| `rsync -a --inplace --delete` from a backup, with the leader down and the third replica behind | An acknowledged offset is assigned again: rsync skips the unchanged identity file and keeps the inodes. |
| `chmod -R` on a stopped node, with another node down | No append in 60 s |
| One start without the data volume on two replicas, or on a log's only one | No append in 60 s, with every disk back |
| One flipped bit in `catalog` on two nodes, or on one with another down | No append in 60 s: fetching the catalog was a join, which needs the catalog's majority. |

## Telling a restore from a chmod

A restore can reproduce a file's content, size, inode number and modification time. It cannot reproduce the change
time or the birth time. `chmod` advances the change time too, so change times alone cannot separate the two.

| Option | Result |
|---|---|
| Compare the change times of all WAL files with a time that the node writes every second | Not built. A restore within that second passes, and a stalled write makes an honest crash suspect. |
| Keep the time of each write in the WAL, and compare it with the file's change time | Not built. After a power loss the inode can be newer than the content, on every node at once. |
| Keep the WAL position in an extended attribute | Not built. It adds a journalled write to each group commit, and not every file system has them. |
| `clean-stop`, which records the WAL position and its own inode and birth time | Chosen. Each start removes it, so one that matches itself is from the last stop. The inode alone does not suffice, because ext4 reuses it at once. |
| After a crash, require each WAL file to be unchanged since the stamp, or to have equal change and modification times | Chosen. A write sets both to one value. `rsync -a`, `cp -p` and `tar` set the modification time back, and `cp -R` rewrites `wal/metadata`, which the node writes once. No clock is compared with another. |

The first design had one stamp, rewritten at each start and stop. A node with a full disk could not have invalidated
it. Removing a separate file needs no space, and a stamp that cannot be written only errs towards suspicion.

The node's own writes erase the evidence. So it removes the stamp first, then writes the mark into the WAL, and only
then saves a new stamp.

A wrong guess: that every tool either sets times or copies every file. The test with real tools showed that
`rsync -r --inplace` does neither. The stamp therefore records its own inode and birth time as well, and is replaced
at each stop, and every 10 s while the WAL advances, so that such a restore brings back an outdated one.

What remains:

- After a crash, overwriting both the newest segment and `wal/end-marker` in place, without setting their times and
  without bringing back an older stamp, leaves no trace. Only the witnesses find it, as with a block-level rollback.
- `chmod -R` after a crash looks exactly like `rsync -a --inplace`, and so does any `chmod -R` on a file system without
  birth times. Safety wins: the node is suspect.

## A disk that returns

Refusing a join that takes a log's majority away would need an operator for a disk that is really lost. Instead, a
replaced node keeps serving for as long as the catalog has its ID, which is as safe as any node that was down. Serving
alone leaves its dead successor listed as the active node, and on three nodes no replica could move anywhere. So it
exchanges states with a successor that does not answer, and the ordinary repair does the rest. A successor that answers
keeps the name, so two running nodes never take it from each other.

## The catalog file

Fetching the file from any node in `--join` does not help a node without `--join`. Each save now keeps the former file
as `catalog.previous`, for one more rename. That makes old copies routine, and they were never safe: one can create a
removed replica again under an ID that has voted, or bring back a shorter retention. The WAL therefore records the last
saved version, and with an older file only the node's existing replica of the catalog starts.

## Other cases of the kind

- A copy from before the join got the same node ID again, and saving that ID renewed the stamp.
- A missing `identity.json` discarded an intact WAL, and an old one discarded the current node ID.
- A flipped bit in the name or value of `format_version`, or `EIO` on `identity.json` or `catalog`, stopped the node.
- A restored sole voter trusted the first node that answered, however old its catalog.
- A WAL from a log's time with one voter, beside a current catalog, elected itself.

## Results

| Check | Cases | Failures | CPU time |
|---|---|---|---|
| `TestFileDamage`: a flipped bit, in each of 13 files | 12,449 | 0 | 54 minutes |
| `TestFileDamage`: removal, truncation, an older copy, `EIO` | 815 | 0 | 4 minutes |
| `TestPowerLossBeforeEveryWrite` | 2,280 | 0 | 9 minutes |
| Restarts of real nodes, on ext4 and tmpfs, beginning with an upgrade from v0.1.0 under load | 120 | 0 suspect | |

With the leader down and the third replica behind, the log continued without the leader after 5,399 of 6,238 flips,
and waited for it after the others. The first run failed in 8 cases, in which `EIO` in a store segment stopped the
node. The sweep's logs are too small to have index files, or more than one used WAL segment.

The sweep's first scenario was too weak. Its backup preceded the stop of the third replica, which had therefore
witnessed a later WAL position, and the restores passed with the directory's check removed. Now they fail without it.
