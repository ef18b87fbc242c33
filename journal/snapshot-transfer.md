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
