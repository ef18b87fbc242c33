# journal-16: logs with live idempotency keys resume late after a power loss (open)

Known from [the final check](final-check.md): one of three power losses on seven machines took 5.5 s, and the target is 5 s.

## Attempts

Three nodes lost power in virtual time, and restarted on slow disks. Seconds until every log had acknowledged an append, in one run each:

| Before the loss | Disks | Without keys | With keys |
|---|---|---|---|
| 200 logs, 48 MB | 25 MB/s, 3,000 requests/s | 18.4 | 20.8 |
| 50 logs, 12 MB, then 15 s idle | 5 MB/s | 9.6 | 11.0 |

Keys add 13 to 14%. These disks have [no page cache](bug-journal-28-no-page-cache.md) and miss the target without keys too, so neither case
isolates the bug.

Nor does one node with 2,000 logs and 390 MB, idle for 30 s before the loss, on a disk of 125 MB/s and 10,000 requests/s. It took 12.8 s with keys, but 8.2 s
without, and 6.2 s with neither keys nor a limit on requests.

## Cause

A replica with a live key starts only after `loadKeys` has scanned the frames whose index was in memory.

## Fix

None was tried. There is no test.
