# Status that cannot look healthy by mistake

## Problem

`weir status` had tests for one node with a slow fsync, slow apply, a broken link and a full disk, and passed them. To find what it missed, twelve faults were injected, each into its own cluster (3 nodes, 50 logs, 3,000 appends/s, 2 MiB backlog limit, tmpfs), and the output was read 3 s and 11 s later.

| Fault | First version | Change |
|---|---|---|
| All three disks full | `degraded`, 0 logs unavailable, exit 0 | A log needs a majority on writable disks: cause `unwritable`, exit 1. |
| fsync 20 s on two nodes | 16 of 50 logs unavailable; the other 34 still had a leader | The same rule, with the 2 s append deadline as the limit. |
| Apply of one log at 16 KiB/s | `healthy`; the node's mean apply delay was 3 to 8 ms | Each replica reports how long apply has been behind; 3 s is a warning. |
| fsync 50 ms, peers under 1 ms | `healthy`, nothing named | An `info` problem at 20 ms and 5 times the median node. |
| One node cut off | Three `network` warnings, the healthy nodes first | A link is reported by the end with more broken links. |
| One disk full | `apply` before `disk-space`; recoveries with `0 B to copy, about 0 s left` | Causes come first. A recovery without a rate has no estimate. |
| Clock offset of 1 h | `healthy` | None. Safety does not depend on clocks. |

`unwritable` is separate from the test for a leader with a majority, which other admin calls share: a full disk is not a lost majority.

The outlier rule is `info`, not `warning`, because one slow fsync on a shared disk would otherwise flip the health that rolling restarts wait for. A byte threshold for one log's apply was rejected without a trial: a fast log is routinely 1 MiB behind for a few milliseconds.

## A wrong guess about time left

The first fix only covered recoveries that had received nothing. A screenshot then showed a lag of 29 MiB and rising, beside recoveries with 0 to 1.4 MiB to copy and 0 to 4 s left. The receiver learns the end of the source's stream from the chunk that it is reading, and with a 2 MB/s disk that chunk has waited seconds in socket buffers. The status now subtracts the receiver's position from the newest replica's current end: the same fault shows 8.4 MiB and 20 s for the busiest log.

The write rate has the same delay and is not corrected, so the estimate is a lower bound for the first seconds of such a transfer. In that run the writers were in fact faster than the disk. Lag minus bytes received was rejected: it is wrong after a restart resumes a transfer.

## The page

| Option | Why not |
|---|---|
| TypeScript with a bundler | `go install` would need Node.js, or the repository a committed bundle. JSDoc types get the same strict check. |
| A plotting library | Six line plots are under 100 lines of SVG. |
| History on the server | It costs memory on every node for a page that is rarely open. Prometheus keeps history. |
| A session cookie | It would need protection against cross-site requests. The static files are public, and the page sends a bearer token. |

With a fixed 2-minute axis, the first screenshots had all their data in the last 5% of each plot, so the axis now grows from 20 s.

## Alerts

The fsync histogram counts only calls that have returned, so a hung disk is invisible in it. `weir_wal_fsync_delay_seconds` includes the call in progress. With promtool 2.42, a rule test without `interval` fired nothing, so the "healthy node fires nothing" case passed vacuously until the opposite case failed.
