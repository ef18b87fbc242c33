# expiry-1: a recovery from a partly freed replica never completes its trim

Found by the test of expiry, in the unreleased fix of [audit-4](bug-audit-4-snapshot-space.md). After a forced recovery from a snapshot's
receiver that had freed only some segments, reads from the start timed out, new replicas never caught up, and retention stopped.

## Cause

The leader proposed a trim to its first stored offset, which is the start of a segment. A trim rounds down to a mark, so the state kept
records that no replica had, and the leader proposed the same trim for ever. The test had freed all records, and the end needs no mark.

## Fix

The leader trims to the last mark below that offset, inserts a mark at it, and trims again. Inserting needs cluster version 3, so a
receiver frees nothing below that version.

A receiver that was recovered without a restart also remembered the source's trim, and a full disk later removed more segments that
the recovered log retained. It now forgets that trim when it has applied the recovery.

## Rejected designs

Rounding up to the next mark can remove unexpired records: the source may have trimmed to a mark that the receiver lacks, and appends can
precede the trim. Salvaging the store would drop the unapplied entries, the producers and all marks.

## Cost

Reads from the start and new replicas wait for up to three control entries, which are one second apart.

## Tests

`TestLeaderTrimsExactlyToItsFirstStoredOffset`, `TestRecoveryFromAReplicaThatFreedSomeSegmentsKeepsTheOthers` and
`TestSourceTrimRemovesNothingMoreAfterAForcedRecovery`. The second at first passed without the fix, because its segment began at a mark.
