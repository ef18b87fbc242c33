# Undelete

A deleted log could be restored only to a time, and lacked its last 5 s: the replicas were deleted before their next upload. The target is every acknowledged record, with a store that hangs no call.

## The order of a deletion

1. The called node writes a *deletion object* with the log's catalog entry. A store that is down thus refuses the deletion before anything changes.
2. The catalog marks the log as closing. Its leader commits that as a replicated setting, and refuses clients.
3. The leader uploads segment objects up to its commit index, and itself commits the former mark `Deleting`. No caller has to survive.

| Option that lost | Why |
|---|---|
| Close the log only in the catalog | A new leader with an older catalog acknowledges appends after the last upload |
| Stop the replicas, and let each upload what it has | Their uncommitted entries differ, so an undelete would have to elect one of several streams |
| Free the name at once, and keep hidden replicas until the store returns | A second kind of log for the controller, the status and the limits. A refusal keeps the data with no code |
| End with a tail object | It would keep the records of other logs in shared objects for 7 days after each deletion |
| Find the entry in the catalog objects | A week has up to 120,000 of them, and a short-lived log is in none. The collector would also miss that log's segment objects |
| Wait until apply has reached the end | On full disks it never does, and a deletion is what frees them. The leader builds the last frames from its WAL in memory |

The setting is the lowest catalog history in which the log is open, and only rises. A forced recovery of the catalog that loses the mark thereby opens the log again, with no entry.
A new leader can propose an append before it has sequenced the closing entry. It answers `timeout` for that one.

## Offsets

An undelete is a restore, but the catalog knows the end of every deleted name, so it skips no 3·10^14 offsets. It continues at the old end if the last checkpoint is the closed one and no other log has had the name, and otherwise
above every offset of that name. A whole log needs no `--kafka-consumers-stopped`.
