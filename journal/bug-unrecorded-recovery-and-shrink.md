# unrecorded-recovery: a shrink after a recovery at cluster version 1 was recorded as a recovery

**Found** during another fix, as a limit of the fix of [upgrades-1](bug-upgrades-1-false-recovery.md), and confirmed in virtual time.

**Symptom.** The catalog began a new history when it went down to one voter.

**Cause.** The sole voter had inherited a forced term, and no recorded recovery explained it.

**Fix.** The controller stores the term in which it begins that move. A sole voter in the same term generation records nothing.

**Cost.** One field of the catalog, from cluster version 3 on. A shrink during the upgrade from v0.2.0 still records that recovery late.

**Test.** `TestShrinkAfterARecoveryAtClusterVersion1IsNoRecovery`.
