# A log update was confirmed by another log, or accepted during a deletion

Found by the design review, by reading.

## Cause

`ConfirmSettings` resolved the name again, after a wait in which the log could be deleted and created anew. Updates ignored the
deletion mark.

## Fix

The confirmation takes the log ID. An update of a marked log is refused.

## Cost

None.

## Tests

`TestUpdateIsNotConfirmedByALaterLogOfTheSameName`, `TestLogThatIsBeingDeletedCannotBeUpdated`.
