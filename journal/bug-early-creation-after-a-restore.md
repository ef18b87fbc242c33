# early-creation: a log that is created right after a restore waits for an operator (open)

Found by a fixer in virtual time, in 20 of 20 runs.

## Cause

A restored node takes a replica as new only if the first catalog that the leader confirms to it lacks that replica. Any other may have had
state that the copy lacks. The node repeats its question every 500 ms, and a log that is created in between is suspect.

## Why it is open

No fix was built. The recovery could wait for those answers, but another client could still create a log first. Taking the replica as new
without that proof could lose appends.

## Test

`TestLogThatIsCreatedRightAfterARestoreIsAvailable` is expected to fail.
