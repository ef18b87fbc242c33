# forgotten-dry-run: a recovery lost more than its dry run had shown

**Found** during another fix, as a limit of [an earlier fix](bug-recovery-offset-below-its-plan.md), and confirmed in virtual time.

**Symptom.** After a restart of the surviving nodes, `log recover --yes` left out the node with the longest history. With `--from`, it accepted
damage that had followed the dry run.

**Cause.** The nodes kept a dry run in memory, and none with `--from`.

**Fix.** They save it in `dry-runs.json`. Dry runs with `--from` are kept apart, since a chosen node may well have less. The comparison now follows
the verification, which can lower the offset. The catalog cannot hold the result, because it may be the log that is recovered.

**Cost.** A new file. A full or hung disk must not prevent a recovery, so such a node still keeps the result in memory only.

**Tests.** `TestDryRunOutlastsAPowerLoss`, `TestRecoveryFromAChosenNodeRefusesDamageThatFollowsItsDryRun`, `TestDryRunNeedsNoFreeSpace`.
