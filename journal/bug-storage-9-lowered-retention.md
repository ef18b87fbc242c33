# storage-9: a lowered retention is exceeded several times over (open)

Found by the independent test of storage. A log of 50 MB kept up to 4 MB after its limit fell to 1 MB.

## Cause

A trim stops only at one of at most 48 marks, which are about a sixteenth of the former size or age apart. The excess ends once
the new limit's worth of records has been appended, or its age has passed.

## Fix

None was tried. An exact trim needs a new replicated command with the record bytes at a position between two marks, which the leader
would have to scan its store for. The store has no log time, so that would not fix a lowered age.

Marks that get denser towards the end would fix both limits. For an excess of a sixteenth, a log of 50 GB needs at least 239 instead of 48,
and 70 for a quarter, by calculation. That changes the replicated state and its format, adds a mark every 4 KiB of appends, and does
nothing for records stored before the upgrade.

## Cost

None.

## Tests

`TestLoweredRetentionIsNotExceededMuch` is expected to fail.
