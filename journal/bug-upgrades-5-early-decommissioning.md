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
| Removal of a node | One missed report means no archives | The last report holds for `--repair-after`. |

Two designs were rejected. A check in the command alone leaves programs that poll the API exposed. A `DescribeLog` that fails without the catalog
is useless during the outages that it should explain.

## Cost and limits

Listings fail after 5 s without the catalog's leader. A dead node with archives, or one that died while it started, is removed only after `--repair-after`.

A server of v0.2.0 still lists its copy. A new controller has no report from an unreachable node and removes it, since dead nodes must be removable.
If that node runs again, it joins and reports its archives.

## Tests

`test/virtual/fencing/outdated_catalog_test.go` and `TestCommandsReportOnlyProvenResults`.
