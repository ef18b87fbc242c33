# Snapshot transfer

## Problem

Two shapes must converge under load: one log that is 20 GB behind and takes 40 MB/s, and 2,000 logs that are
each a little behind. The first needs a full pipeline and must never repeat bytes. The second is bound by
fixed costs per log: handshakes, round trips and, above all, fsyncs.

## Design

- **The only state is the receiver's position.** A source answers one request for about a second. Resuming,
  changing source and changing leader are all just the next request. One request per chunk would be simpler
  still, but would idle the disks for a round trip per chunk; it was not built.
- **The checkpoint is fixed last.** The source follows the moving end until 4 MiB remain, and cuts the last
  chunk at the checkpoint. A checkpoint fixed first would be minutes old when it arrived.
- **No probing of sources.** A source that trails sends what it has and then says so, so asking the wrong one
  wastes one round trip and no bytes.
- **A recovery releases its slot before it installs.** Sixteen recoveries transfer at once over pooled
  streams, while any number wait for their fsyncs together. With a 50 ms delay on each fsync, the test of
  2,000 recoveries takes 3.7 s under the race detector; one fsync after another would take at least 100 s.
- **The budget yields only when that helps.** It shrinks when the WAL's fsync delay exceeds both 10 ms and
  twice its value without transfers, and only if replicas on the node take part in writes. Without the last
  condition, a receiver with a limited disk would yield to its own idle WAL. The floor is 4 MiB/s plus 1.5
  times the write rate of the logs in recovery. These constants are estimates: the controller is unit-tested,
  but was not tuned against append latency.

## Measured

`go test ./internal/snapshot -run '^$' -bench Recovery -benchtime 1x [-backlog-bytes N]`: two apply engines
and transports in one process, no Raft, 40 MB/s of 1 KiB records into the source. One run each, on a busy
32-core machine. The disk limit is injected on the receiver. The bound is S/(R - W).

| Logs | Backlog S | Receiver's disk | Time | Rate R | Time / bound | Bytes received / needed |
|---|---|---|---|---|---|---|
| 1 | 1 GB | ext4 | 6.2 s | 208 MB/s | | 1.000 |
| 2,000 | 1 GB | ext4 | 2.8 s | 397 MB/s | | 1.000 |
| 1 | 1 GB | ext4, 100 MB/s | 17.3 s | 100.0 MB/s | 1.00 | 1.000 |
| 2,000 | 1 GB | ext4, 100 MB/s | 12.9 s | 99.6 MB/s | 0.74 | 1.000 |
| 1 | 19.9 GB | tmpfs, 100 MB/s | 333 s | 99.6 MB/s | 1.01 | 1.000 |

2,000 logs beat the bound because a finished log's writes leave the transfer. In a cluster they arrive by
replication and use the same disk, so expect a ratio nearer 1. The ext4 rows predate the pacing of segment
fsyncs in package apply. Why one log reached only half the rate of 2,000 on the unlimited disk was not
investigated.

## What failed

- Only failed *transfers* counted against a source. A source whose checkpoint could not be installed was
  chosen again forever; the malformed-reply test found it. Failed installations now count too.
- A recovery ended after an installation unless the target had risen. A replica that asked again during the
  installation could have waited for a transfer that no longer ran. Any new request now keeps it alive, at the
  price of an occasional needless round.
- The first retention test assumed that a trim removes bytes at once. Segments go only after the next
  checkpoint, so its byte count varied. It now holds the transfer until they are gone and checks the exact count.

## The rate with no limit

The target is 70% of the disk's write rate. **It is not met.** `snapshot-rate` measures that rate in the same run, with
four direct writers of 4 MiB. All nodes share one virtual disk, which appears to serve one request at a time. One log
of 1 KiB records, one run each:

| Step | Source reads from | Transfer, MB/s | Disk, MB/s |
|---|---|---|---|
| Before | The disk | 463 | 1,854 |
| No ceiling of 512 MiB/s, and no ramp on an idle node | The disk | 619 | 2,019 |
| | The page cache | 895 | 2,019 |
| A pipeline on both ends, the checksum before the socket's goroutine, and direct reads in the store | The disk | 591 and 654 (1.7 GB) | 2,108 |
| | The disk | 739 and 778 (4.1 GB) | 2,976 |

The pipeline by itself took a transfer of 2.1 GB from the page cache from 2.6 to 2.8 s down to 2.3 to 2.4 s, in a separate
script. Larger intervals between syncs gained nothing. A profile then showed the source's socket goroutine about 85%
busy, a fifth of it with the frame's checksum. Moving that was not measured by itself, because exports began to bypass
the page cache at the same time.

Now the same disk reads and writes every byte, 1,500 MB/s together at 80% utilisation. The source has one read of 512 KiB in
flight, which waits behind the receiver's writes. Larger or concurrent reads are the next step, and after that a second
stream, because one loopback socket carried about 1 GB/s. Separate disks were not measured. `bulk-reads.md` continues this.

Under 40,000 appends/s, the transfer ran at 470 MB/s with a p99 of 8.6 ms before the ceiling was removed, and at 573 MB/s
with 11.1 ms after.

## Keeping a lost disk's records

A node that joins again renames its former store directory into the new one, and the controller returns its logs to it. A
store opened without a checkpoint keeps what verifies, as after an interrupted transfer. Reading the old directory as a local
source would have needed no trust in sealed segments, but writes every byte again and needs the space twice. Sealed segments
are scrubbed once the replica votes instead. In `lost-wal-keeps-records`, with a damaged record as well, 2.7 of 32.4 MiB were copied.

A source used to answer "behind" to a receiver with more bytes. Bytes from before a forced recovery would then have blocked
the replica for good, so the source now sends its checkpoint, and the receiver discards what contradicts it.

## A source with a stalled disk

An urgent recovery [left a source](standby.md#two-tests-that-failed-at-random) whose disk stalled after its selection, in every other turn. A review found two holes, and a test for each failed.

- One failure of the healthy source costs 200, and a stalled disk 100. The recovery then chose the hung source, which had not been healthy at its selection and so was never left.
- A source that waits for its disk scheduler sends notices, which restart the stream's timeout. A hung request in its window therefore held every other snapshot, fill and key file that came from it, for as long as the disk hung.

One rule now covers all of them (`Claim.LimitStalls`). A transfer leaves a source that has a stalled disk and has sent no data for a timeout, if another candidate is healthy, and counts that as a failure of the source.
The timeout is 150 ms for an urgent transfer and otherwise 3 s. It doubles with each such change, so a slow source that is the only holder still completes. The fetcher puts that source back in its list.

| Option | Result |
|---|---|
| A higher cost for a stalled disk than for a failure | Rejected. A recovery would then never try a slow source that alone has the target |
| A timeout without the report on the disk | Rejected. It would restart transfers between regions, and those that wait for the receiver's disk |
| A fixed timeout | Rejected. Two sources that stall in turn make no progress |
| Chosen | `TestStandbyReplacesAFailedVoterWithoutAMiss/hung_disk` failed in 0 of 100 runs. A fill beside a source that waited for 60 s ended within 6 s instead of 60 |

On three real processes, a follower's disk hung beside a standby. If the standby's own disk limit ended with that fault, five runs each of the former and the new rule missed no append, with a longest latency of 231 to 294 ms and 249 to 277 ms.
If it stayed at 3 W, four runs each missed 10 to 1,438 and 509 to 1,798 of about 16,000 while the history was fetched. That disk is too slow for the load; see `slow-spare`.

An independent test looked for a livelock on real processes. Both sources had disks of 20 MiB/s, and their fsyncs took 400 ms in turn, for 0.4 or 1.5 s each. A node that had missed 32 MB was complete within 4 s of its start, and an erased one, which needed 100 MB, within 15 s. No append missed.
