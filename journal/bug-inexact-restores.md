# Restores that return less than was asked for

Found by reading the plan against its rule: exactly what was asked for, or an error. All three are open.

## partial-restore

If an object is lost, or an upload has not ended, a restore of the latest state returns the last complete one, or begins after the gap. It warns and names the offsets, but exits with 0.
Failing instead needs a flag that accepts the loss, because after the loss of a cluster there is no better state to wait for. Without `--yes` the command shows the same warnings and changes nothing.
`TestRestoreFailsForALogWithAGap` shows it.

## to-time-end

A `--to-time` after the last upload of a log ends with that upload, and does not warn. An idle log uploads nothing, so the store looks the same whether the log had no later records, or could not upload them.
A warning for each log without an upload after that time was tried. It also fires for exact restores of idle logs, and failed `TestRestoreToATimeBeforeTheForcedRecoveryOfARestoredLog`, so it would not tell an operator which log lacks records.
A fix needs each node to record regularly up to which time its logs are complete. `TestRestoreToATimeAfterTheLastUploadWarns` shows it.

## to-time-cursors

Frames have no cursors, so those of a `--to-time` come from the last checkpoint before it. Once the tail objects are collected, only segment objects have checkpoints, up to 3 hours apart. A consumer then reads records again,
a cursor that was created in between is absent, and one that was rewound in between skips records. A fix needs the changes of cursors in segment objects. `TestRestoreToAnOldTimeHasTheCursorsOfThatTime` shows it.
