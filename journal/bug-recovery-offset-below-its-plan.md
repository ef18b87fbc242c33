# recovery-offset: `log recover --yes` continues from an earlier offset than it has shown

A lead from the independent tests of the operator's tools, confirmed in virtual time in four ways.

## Cause

Each step trusted the one before.

| Case | Effect |
|---|---|
| The node with the longest history is erased after the dry run, and answers again. | `--yes` accepted a greater loss. |
| The dry run with `--from` did not verify the records. | `--yes` accepted damage that the operator had not seen. |
| The survivor's store shrinks before the recovery commits, or during that commit. | The recorded offset was beyond the log's end, so consumers would not learn of the reuse. |

## Fix

The nodes remember the dry run's offset, and `--yes` refuses a lower one. A dry run with `--from` verifies the records. The survivor's end
is checked before the commit, and by the survivor before it leads.

## Cost

That dry run reads the whole log, and also reports damage that `--yes` could repair. [A later fix](bug-forgotten-dry-run.md) covers
restarts and `--from`. A restart that lowers the known commit point needs another dry run.

## Tests

`TestRecoveryRefusesToLoseMoreThanItsDryRunReported`, `TestDryRunFromAChosenNodeReportsItsDamage`,
`TestRecoveryRefusesAStoreThatShrinksBeforeItsCommit`, `TestRecoveryRefusesAStoreThatShrinksDuringItsCommit`.
