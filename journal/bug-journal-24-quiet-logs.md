# journal-24: an overload of large appends reaches quiet logs (open)

Found by a stress test. One client offers 156 MB/s in appends of 1 MB to 200 logs, on three nodes with disks of 100 MB/s. Another sends
4 appends/s of 1 KiB to each of 500 other logs, which should miss under 1%.

## Reproduction

On real processes and a loaded machine, the quiet logs missed 5.7, 5.7 and 4.8%. With the same bytes in appends of 1 KiB they missed none.
Single runs of 10 to 12 s in virtual time:

| Disks | Memory limit | Busy logs | Append | Quiet misses |
|---|---|---|---|---|
| 20 MB/s | 1 GiB | 40; 200 | 1 MB | 0; 0 |
| 25 MB/s | 256 MiB | 50 | 1 MB | 0 |
| 50 MB/s | 256 MiB | 100 | 1 MB | 1.5% |
| 30 MB/s | 128 MiB | 100; 200 | 520 kB | 0.2 and 1.0%; 0 and 0.8% |

The full size took over 7 GB of memory, and was abandoned.

## Cause

Not established. The quiet logs' first refusal was "the log's backlog is at its limit", so it came from the replicas' credit, which unlike
admission does not rank logs by their load. The budget for payloads that wait for the WAL is the first suspect. One node also counted 53 elections
and 310 transfers in 22 s, and the quiet logs had more timeouts than refusals in that run.

The undiagnosed refusals in [the final check](final-check.md) were not examined.

## Fix

None was tried. There is no test, because no affordable case misses the limit in every run.
