# transfers-3: a failover on slow disks takes over 5 s (open)

Found by the independent test of the hand-over fixes. All fsyncs took 400 ms, 100 appends/s went to 12 logs, and their leader was killed.
HTTP appends resumed within 3.7 s, but those of the Go client waited up to 6.9 s. With fsyncs of 700 ms, HTTP resumed after 11 to over 20 s,
and over 60% of the appends failed.

## Cause

An elected leader answered `busy` if its first commit took longer than the wait for admission. The client shrank its window to one, which took many slow
commits to grow again. The fix of [journal-15](bug-journal-15-slow-fsyncs-everywhere.md) had covered only a leader that took over by a transfer.

## Partial fix

Every new leader answers `NOT_LEADER` instead, until it has been stalled for 2 s. The original script's highest latency is now 4.4 to 4.6 s.

| Highest latency in virtual time | Fsyncs of 300 ms | 400 ms | 500 ms | 700 ms (16 runs) |
|---|---|---|---|---|
| Before, 4 runs each | 3.0 to 3.4 s | 5.0 to 6.0 s | 6.9 to 7.5 s | 10.3 to 14.0 s |
| After, 6 runs each | 3.1 to 3.4 s | 4.0 to 4.4 s | 4.9 to 5.5 s | 10.3 to 14.0 s |

## Still open

The latency is ten or eleven fsyncs, because journal-15's writes in sequence apply here too.

At 700 ms, 334 to 476 of 2,000 appends also fail, with or without the fix, and at 580 ms 77 to 358. By reading, admission allows a commit delay of at most 1.4 s,
and so takes such disks for an overload. That was not confirmed, and no fix was tried: the bound keeps a real overload within the default deadline of 2 s.

## Cost

An append whose deadline passes before that first commit ends with a timeout instead of `busy`.

## Tests

`TestAppendThatOutwaitsAnElectedLeadersFirstCommitGetsNoBusy` and `TestFailoverOnSlowDisksDoesNotThrottleTheClient`.
`TestFailoverOnVerySlowDisksTakesAtMostFiveSeconds` is expected to fail. It requires that nothing is lost.
