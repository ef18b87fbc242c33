# Sharing a saturated disk between the WAL and the segments

## Problem

`sustained-rate.md` left three questions: whether the fall from 190,000 to 53,000 appends/s was a regression, whether weir
can ride out the disk's slow periods, and whether its goodput under overload falls because of them or by itself.

Three nodes share one disk, with 2,000 logs, 1 KiB records, `weir bench --no-retries` and 2 MiB of retention for each log. A, B and
C are instances of an otherwise idle 32-core machine. L is 18 cores of a busy one, whose disk had no slow period in 35 GB.
**Each figure is a single run** unless it lists several, and the slow periods differ in depth and length from run to run.

## No regression

Alternating runs of 190,000/s for 45 s on A, with up to 5% steal:

| Commit | Acknowledged | The slow period begins in second | Files by then |
|---|---|---|---|
| 517df70 | 73%, 86%, 90% | 24, 30, 24 | 12 to 14 GB |
| 4545000 | 93%, 91%, 94% | 27, 36, 27 | 13 to 17 GB |

Before it, the worst p99 of a second was mostly 15 to 45 ms with both. In it, the device took 350 to 900 MB/s for 9 to over 18 s.

## What is slow: new blocks

A program without weir, on B. Three writers overwrite 256 MiB each with 1 MiB and an `fdatasync`, at up to 830 MB/s together. Others
write 256 KiB at a time to growing files. The slow period began after 21 GB.

| Growing writes in flight | Fast period: growing, overwriting, MB/s | Slow period | Longest overwrite in the slow period |
|---|---|---|---|
| 0 | 0, 831 | 0, 820 | |
| 1 | 950, 830 | 295, 715 | 7 to 19 ms |
| 4 | 1,500, 825 | 375, 365 | 16 to 22 ms |
| 32 | 2,260, 285 | 440, 54 | 74 to 93 ms |

So a slow period charges about 2.3 ms for a megabyte of new blocks, and about 0.4 ms for an overwritten one. A new cluster's quiet
logs write new blocks until they reach their retention, and the files grew by 330 MB/s at 190,000/s. By these prices that rate needs
110% of the disk. 250,000/s would need 106% even if no log kept a byte beyond its retention. Once the gate refuses, it refuses the busiest
logs first, nearly all blocks are new, and the same prices allow 120,000/s. weir got 63,000 to 110,000.

In a fast period the disk's ceiling is 2,000 to 2,500 MB/s. On L weir took 290,000/s for 15 s at 1,980 MB/s, and on B 328,000/s for 3 s at 2,200.

## What was tried

Commits 8a54285 and 2b71c49 have the variants, selected by the environment. be34b25 removed them.

| Variant | Result | Verdict |
|---|---|---|
| Each group commit over 8 ms halves the segment writes in flight, down to 1, until 70% of the backlog is used | With the fourth variant, 190,000/s on B: 64% acknowledged, 4% timed out, a WAL of 4.4 GB (up to 10% steal) | Removed |
| The same, until 62% of the entry cache is used | 190,000/s on B: 99% acknowledged, against 69% without. But 250,000/s on a fast disk fell to 221,000, and 330,000 to 200,000, with 440 to 750 MB/s of reads | Removed |
| Over 12 ms, down to 6, until 35% or 25% of the cache is used | 190,000/s on C: 70% and 75% acknowledged, against 82% without. 290,000/s on L: p99 63 against 188 ms, but at 220,000/s 180 against 60 ms. Two of these three runs had 526 and 981 leadership transfers | Removed |
| A batch of checkpoints writes 8 or 16 logs at once while 384 MiB is dirty | 290,000/s on L: 80% acknowledged against 97%. 330,000/s on B: 97% against 99%, with a WAL of 1.6 GB against 1.9 | Removed |
| The newest spare WAL segment is reused first | The WAL was 0.9 to 1.4 GB at 190,000/s, against 1.0 to 1.1, and slow periods began no later | Removed |
| Checkpoints from 256 MiB of WAL, with the second and fourth variants | A WAL of 0.8 GB against 0.9; 79% acknowledged (up to 18% steal) | Not kept |
| Apply prefetches 4 or 12 extents of the WAL | After apply stopped for 2 s at 200,000/s on L: 367,000 and 240,000 busy, against 273,000 | Removed |
| An overloaded gate lowers its limit as the entry cache fills | See below | Kept |

**Wrong guess: the backlog can absorb a slow period.** Memory holds about 100 MB beyond the normal state, a third of a second.
Then the heap nears its limit, the cache shrinks, and apply reads its entries back. A busy log has entries in every frame, so that
reads the whole WAL, which is half as much again for the disk. A longer WAL is also new blocks. So putting the WAL first helps only in a
mild slow period, and can start this state on a fast disk.

Not built, by estimate:

- **Shorter segments under retention.** A log holds up to twice its retention. At 1.25 times, the share of new blocks in second 35 would fall only from 41% to 31%, because most logs have not reached it.
- **Not writing what retention will remove.** A checkpoint comes every 2 s, so only the ten busiest logs would gain: about 6% of all bytes, and the cheapest.
- **Fewer metadata writes.** weir's bytes are already within a tenth of the sequential writers' rate on L, and larger batches gained nothing in `sustained-rate.md`.

## Overload

**The collapse is mostly the disk.** On C, 960,000/s gave 92,000/s late in the run, and 290,000/s straight afterwards gave 86,000 to 97,000, both at
about 600 MB/s (up to 21% steal). While B's disk was fast, 960,000/s gave 279,000 and 335,000 beside a peak of 328,000.
With a disk of constant speed (tmpfs, 250 MB/s for each node), 115,000/s was just sustained, and 345,000/s gave 111,000 to 117,000
from its fourth second on: **96% or more of the peak**, and 0.01% of the appends timed out. The scenario now offers the sustained rate again
after the overload, which shows whether the disk has changed. Its targets are the same. On L, with steps of 6 s and a generator that shared the 18 cores,
736,000/s gave 219,267: 89% of the best step and 89.9% of the sustained one, with none late and no timeout. The step after it gave 244,656.

**The product's part was reading back.** In that run on B goodput went on to 151,000/s, with 400 MB/s of reads and 0.3% timeouts.
Now, while the gate refuses and apply has waited for segment writes within a second, the limit falls as the entry cache goes from 25% to 65%.
The next run had 13 to 147 MB/s of reads and no timeout, at 149,000 to 170,000/s in a slow period. So a gain in goodput is not shown.
On the constant disk it changes nothing: 109,000 to 121,000/s without it. The first version did not count this state as saturation, so the allowed
delay stayed at 750 ms, and 3% of that limit still admitted 60% of the capacity in virtual time.

## A cold gate on a slow disk

40,000/s offered to new nodes with disks of 3 MB/s. The initial limit of 8 MiB is about 10 s of work, and is admitted before the first
long commit ends. Until then such a disk looks like a stall, which the gate must ride out. Neither change was kept.

| Version | Result |
|---|---|
| As it is | Nothing commits in time from second 1 to 12, and again from 21 to 26; 12,577 appends in 28 s |
| An initial limit of 2 MiB | 460 to 2,500/s in nearly every second. Rejected: it is 20 ms of the peak rate, so a fast node would refuse the start of a load |
| Timeouts reset the limit if the WAL is slow and nothing has committed for 750 ms | The same two gaps; 14,056 appends. So the appends that replace timed-out ones are not the cause |

## Open

- 250,000/s for 60 s needs a disk without slow periods. On C, 140,000/s had no miss in 60 s, but a p99 of 119 ms (up to 9% steal, with a variant that is removed).
- A new cluster whose fsyncs all take 200 ms commits only 1,000 to 6,600 of 40,000/s after its first second, and rises by about a fifth a second. The rest gets
  `busy`. Sizing new WAL segments by the pending bytes improved only the first seconds. The gate counts a delay over 375 ms as saturation, which is the next suspect.
