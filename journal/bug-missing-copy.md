# missing-copy: a restore emptied a log that was in none of the copies

**Found** during another fix, from a documented limit of staggered copies, in virtual time.

**Symptom.** All replicas of a log had moved to nodes that were already copied. The log waited for an operator, but the usual
`log recover --possible-loss --yes` then served it empty. The only sign was "offset 0" in one line among those of all logs.

**Cause.** Nothing told an empty suspect replica from one that lacks only its last appends.

**Fix.** If no replica has an entry and none is an initial voter, the cause in the status is `missing-copy`. The command recovers the other logs,
names these and fails. A recovery by name still empties one.

**Cost.** The records cannot be brought back. A log that was created and moved after the copies also needs a recovery by name.

**Tests.** `TestRestoreDoesNotEmptyALogThatMovedOntoCopiedNodes`, `TestCommandsReportOnlyProvenResults`.
