# journal-5: a restored majority continues without a recovery generation

Found by the review of the documented limits, and shown on real processes. Offsets were used again, and a consumer that sent its generation skipped records.

## Cause

A unanimous election cleared the suspicion even if the suspect voters were a quorum, which alone may have held a committed entry.

## Fix

Such a log, or catalog, has no leader until `weir log recover`, which records a generation.

## Cost

A current copy has the same bytes as an old one. So a move of all nodes to new volumes, or a false suspicion of a majority, needs the
command, which copies the other replicas again. Upgrades in place from v0.1.0 and v0.2.0 needed none, after SIGTERM or SIGKILL of all nodes under load.

The archives of `test/compatibility` are copies. Each is now opened three times, and recovered from another node each time.

## Tests

`TestSuspectQuorumElectsNoLeader`, `TestRestoredMajorityWaitsAndConsumersLearnOfItsRecovery`.
