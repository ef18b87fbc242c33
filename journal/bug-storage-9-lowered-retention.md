# storage-9: a lowered retention is exceeded several times over

This describes v0.3.0. [Settings as entries](replicated-settings.md) replaced its fix, and closed what it left open.

Found by the independent test of storage. A log of 50 MB kept up to 4 MB after its limit fell to 1 MB.

## Cause

A trim stops only at one of at most 48 marks, which are about a sixteenth of the former size or age apart. The excess ends once
the new limit's worth of records has been appended, or its age has passed.

## Fix

If the marks within a size limit are more than an eighth of it apart, the leader scans its store between them, and proposes further marks
with a new command. Their sizes count back from the next mark. Counting forwards would remove records early after a forced recovery,
which overestimates the size of a store. The replicated state keeps its format.

A lowered age stays open. The store has no log time, so a new mark gets that of the next one. Two designs were rejected unbuilt:

- The records' timestamps could estimate log time. After a wall clock has stepped back and forth, that removes records early.
- Marks that get denser towards the end need about 200 for a month and an excess of a sixteenth, by calculation. With the two states of a
  replica, that is 9 KiB beside the 8 KiB of an idle one, and it does nothing for records stored before the upgrade.

## Cost

Entry payload version 3 has one more command, so the fix needs cluster version 3. A leader reads up to about the limit's worth of records in
the `maintenance` class, once for each term and change of settings. So does one whose appends exceed a sixteenth of the limit.

## Tests

`TestLoweredSizeLimitIsNotExceededMuch`, `TestSizeLimitOfAnInheritedStoreRemovesNoRecordEarly`, `TestLoweredRetentionIsNotExceededMuch` and
`TestInsertedMarksStayOrderedAndBoundedAndExpireNothingEarly`. `TestLoweredAgeIsNotExceededMuch` is expected to fail.
