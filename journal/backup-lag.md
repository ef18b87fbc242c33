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
| Shorter rounds at all times | A round was slow because of its logs, not its bytes |

## Measurements

Three nodes, the generator and SeaweedFS 4.18 shared three cores of a machine with a load average of 40 to 100, and at most 2.1% steal. The load was open loop for 28 s: 30,000 keyed appends of 480 bytes a second on 10,000 logs, with Zipf 0.8.

| Oldest pending record of each run | |
|---|---|
| Without the cache | 21, 21 and 16 s |
| With it | 8, 26, 7, 7 and 7 s |

In the run with 26 s the machine was so loaded that 8% of the appends failed, and no stacks were kept. In the others, 28 of 39 stacks of a round waited for its PUT, and none for the disk.

In virtual time, 200 logs on a disk with 50 operations a second reach 20 to 28 s within 30 s, against 5.3 to 6.0 s. With six times the cache in each round, they reach 37 to 52 s.

## Once the frames have left the memory

The 26 s returned at twice the rate that the nodes could take, with 6 of 10 stacks in the disk scheduler or a read. The guess was the overload. But SeaweedFS takes no write for its first 15 s, and the load had begun by then. With a ready store the same
overload reached 8.3 s, and 7.9 s after the changes below. So the fault is that a node does not recover: a round that reads the disk is slow, and the memory overflows again meanwhile.

| Change | Alone |
|---|---|
| A round begins early once half of the memory is new | Six times the cache in 5 s: under 6 s, against 41 to 52 s without this change. By default that begins at 13 MB/s on a node, and a log of that rate may then be uploaded twice, which was not measured |
| A leader keeps frames from its election on, and before the check of the store. A round used to enable that | The first round after that start found all of 3,600 logs in memory, instead of none |
| A round first uploads the logs that are in memory, and reads the others in turns until the next is due | Those logs meet the 10 s beside the others, and failed to before. 200 logs on the slow disk catch up in 40 s instead of 50 |

| 30,000 appends/s as above for 30 s, from the start of SeaweedFS on; alternating, load average 70, no steal | Oldest pending record | At the end of the load | Missed appends |
|---|---|---|---|
| Before | 29, 29, 30 s | 29, 29, 30 s | 0.4%, 0.02%, 16% |
| After | 21, 21, 17 s, most of it the store's start | 6.5, 3.7, 6.7 s | None, 0.01%, 2.2% |

## Later changes

A new leader had kept nothing, and reached 15 to 18 s on disks with 50 operations a second. Keeping the frames on followers was first rejected for its copies and memory, and is now [the fix](bug-limits-2-two-rounds.md).
A round also put one object at a time, at about 16 MB/s on overloaded cores, and one of 60 nodes, with 47% CPU steal, reached 29 s. It now [puts several](bug-scale-2-busy-log.md).

A new cluster seemed to begin its backup after 10 s. With a directory as the store, its first record was restorable 1.1 s after `weir cluster init`, so that was probably the start of SeaweedFS.

## Left

After an outage of the store, a log's new records go up at once, but a restore ends before the backlog until that is uploaded. Returning both would need a log with a hole, whose copy and retention stop there today.
A larger share of the disk for the backlog would cost appends after each outage. On a disk that refuses most of its load, the uploads catch up only once that ends.
