# journal-24: an overload of large appends reaches quiet logs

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

The leaders of all nodes fill a node's budget for payloads that wait for the WAL, and together they may admit more than that. The budget's threshold
limits what one log holds, but 200 logs with one large entry each used it up. Every log on the node then lacked credit.

## Fix

The last eighth of the budget is given out in small parts, as that of the backlog already was. On real processes the quiet logs missed 4.0% before, 1.1 and 3.2% with only
the fixes of [hand-overs](bug-journal-15-slow-fsyncs-everywhere.md), and 0.06, 0.004 and 0.01% with both. None of those last misses was a refusal.

The undiagnosed refusals in [the final check](final-check.md) were not examined.

## Cost

Large appends get seven eighths of the budget. The busy logs had 1,073 to 1,155 acknowledgements and 18 to 111 timeouts, against 1,134 to 1,195 and 5 to 58,
in three runs each on a loaded machine.

## Tests

`TestLargeUndurableEntriesLeaveCreditForQuietLogs`, and `TestLargeAppendsThatFillTheWALBudgetSpareQuietLogs` in virtual time, where slow fsyncs fill the budget
cheaply. Its quiet logs miss 16 to 17% without the fixes.
