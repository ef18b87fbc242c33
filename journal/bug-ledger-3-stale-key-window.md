# ledger-3: a leader that missed a raised window keeps using the former one

Found by the independent check of client histories. A leader whose gRPC port was cut off stored a key twice, 20 s after the raise
had succeeded.

## Cause

The raise needed only a majority of the replicas, and a leader stamps keys with the window that its own node knows.

## Fix

That of [journal-6](bug-journal-6-raised-limits.md): the raise succeeds only once every replica has it. The original script therefore
stops at its `log update`. Its replacement repeats the raise after the partition, and fails on v0.2.0.

## Cost

Until the raise has succeeded, `log describe` shows the new window, but keys may still get the former one.

## Tests

`TestRaisedWindowIsNotConfirmedWhileAReplicaMayLeadWithTheFormerOne`.
