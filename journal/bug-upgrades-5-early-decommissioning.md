# upgrades-5: `weir node decommission` succeeded while the node had a log's only copy

Found by the independent test of upgrades. The waiting command failed over to a server that had been cut off since before the leaving node joined,
and printed "can be stopped". Erasing the node then lost 532 of 600 records.

## Cause

Every administrative read fell back to the local catalog without saying so, and callers took what it lacked for absent.

## Fix

| Call | Wrong conclusion | Now |
|---|---|---|
| `ListNodes`, `ListLogs`, `ListTokens` | An entry is gone | `UNAVAILABLE` without the catalog's leader. The commands try each server. |
| `DescribeLog`, `TransferLeader`, `RecoverLog`, archives, faults | `NOT_FOUND` | `UNAVAILABLE` unless the catalog's leader confirms it |
| `log move`, `log update` | An earlier placement is the result, or another destination is the requested one | They wait while `catalog_unconfirmed` is set, and a move checks its destination. |
| `log delete` | The log is absent, because its ID was outdated | It asks for a repetition. |
| `CreateLogs` with `if_absent` | A deleted log exists | Without the catalog, the log must have a leader and a majority. |
| `TransferLeader` | A cut-off former leader leads | A majority must answer. |
| Removal of a node | No report means no archives | It needs a report of none, or `--repair-after` without a report. |
| `archive list` | Exit status 0 with unreachable nodes | Status 1, after the archives that it found. |
| `node drain`, `node decommission` | The first server's `UNAVAILABLE` is final | They try each server. |

The first fix kept the last report, which a new controller lacks. A later fix found two more gaps: a forced deletion or recovery after the last
report, and a node with a hung disk that reports no archives before it has seen that operation. A forced operation now voids all reports,
and a node says when its report is outdated. A record of the holders in the catalog was rejected: it closes neither gap, and changes a format.

Two designs were rejected. A check in the command alone leaves programs that poll the API exposed. A `DescribeLog` that fails without the catalog
is useless during the outages that it should explain.

## Cost and limits

Listings fail after 5 s without the catalog's leader. A dead node that may have archives is removed only after `--repair-after`.

A server of v0.2.0 still lists its copy. Each new controller starts that wait again, unless a peer knows how long the node has been gone.
Dead nodes must be removable, so the wait ends, and the command then says that the node did not answer, or had records that awaited an archive. A test found that
second case beside a hung disk (removals-3), and the status now reports it as `archives_pending`. If it runs again, it joins and reports its archives.

## Tests

`test/virtual/fencing/outdated_catalog_test.go`, `TestDecommissioningWaitsForArchivesThatTheNodeCannotReport`,
`TestNewControllerKeepsAnUnreachableNodeWithArchives` and `TestCommandsReportOnlyProvenResults`.
