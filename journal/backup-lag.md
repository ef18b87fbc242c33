# Frames that wait for their upload

A lost cluster may lose 10 s of records. With 10,000 active logs on three nodes, they waited up to 21 s for their tail object at 30,000 appends/s.

A round read each log's new frames back from its file, one log after the other. Of 50 stacks of a round, 21 waited for the disk scheduler, 12 for the read or its file, and 11 for the object. The round used 7% of the node's CPU time.
Such a read is in the class of snapshots, which a busy disk gives little more than 2 MiB/s, and costs at least 16 KiB. A slow round then finds still more frames flushed.

## The leader keeps them

Apply copies each slice's frames of a led log, and `ExportFrames` returns them until their object is acknowledged. It is only a cache: it answers if its frames begin at the requested position and end at the applied one, both with their hash.
It takes up to 1/32 of the memory limit from the entry cache, out of what the replicas leave of their share. That is 5 s of 20 MB/s by default. A log that finds it full frees its own frames and is read from the disk in that round.

| Option that lost | Why |
|---|---|
| Read 32 logs at a time | The scheduler grants the same bytes. It was [measured and reverted](backup.md#measurements) |
| A larger minimum share for these reads | They would take 3,300 operations a round from the group commits of a disk that is already busy |
| Keep the pages of the write buffer | They are masked, and waste 4 KiB for each log |
| A share of its own | The shares had 1/256 of the limit left |
| Shorter rounds | A round was slow because of its logs, not its bytes |

## Measurements

Three nodes, the generator and SeaweedFS 4.18 shared three cores of a machine with a load average of 40 to 100, and at most 2.1% steal. The load was open loop for 28 s: 30,000 keyed appends of 480 bytes a second on 10,000 logs, with Zipf 0.8.

| Oldest pending record of each run | |
|---|---|
| Without the cache | 21, 21 and 16 s |
| With it | 8, 26, 7, 7 and 7 s |

In the run with 26 s the machine was so loaded that 8% of the appends failed, and no stacks were kept. In the others, 28 of 39 stacks of a round waited for its PUT, and none for the disk.

In virtual time, 200 logs on a disk with 50 operations a second reach 20 to 28 s within 30 s, against 5.3 to 6.0 s. With six times the cache in each round, they reach 37 to 52 s.

A new leader has kept nothing, so its first round still reads each log. With a node killed at 15,000 appends/s, the oldest record was 6 s old in one run. Keeping the frames on followers too would triple the copies and the memory.
