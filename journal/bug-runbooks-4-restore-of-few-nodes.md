# runbooks-4: the catalog's recovery on one or two restored nodes times out, or recovers logs silently

**Found by** the independent test of the operator's procedures.

**Symptom.** `log recover _catalog --yes` failed after 10 s with "has not started yet" if a log was in no copy, or the copy's WAL was damaged. In the
second case its advice found no log. When it succeeded, neither it nor its dry run named the user logs that it recovered.

**Cause.** It took the cause `possible-loss` as the only sign that a replica had started, and discarded the result of each recovery.

**Fix.** It waits for the node's start instead, recovers the logs with that cause, and lists each log in `restored_logs`. A log in no copy keeps waiting.
An unusable WAL of the catalog's only voter is reported at once, with the advice of `weir status`. On any other node, the recovery continues without that replica.

**Rejected.** Leaving all user logs to `--possible-loss` would break the restore procedure of v0.2.0. Continuing without the only voter's WAL
would accept a loss that another copy may avoid.

**Cost.** One new field in the response. The dry run has names but no offsets, because it must not start the replicas.

**Tests.** `TestCatalogRecoveryNamesRestoredLogsAndSkipsAMissingCopy`, `TestRestoreOfTheCatalogsOnlyVoterReportsItsUnusableWAL`,
`TestCatalogIsRecoveredAtARestoredNodeWithAnUnusableWAL`, `TestCatalogRecoveryPrintsRestoredLogs`.
