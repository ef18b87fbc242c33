# bucket-11: a restore to the latest state accepted the result of `--to-time` as its own

**Found by** an independent test, bucket-11.

**Symptom.** After a restore to a time, a restore of the latest state reported success and changed nothing. Conversely, the repeat of an interrupted restore of one log was refused once its source had advanced.

**Cause.** A repeat was recognised by the source alone for all logs, and by the exact end for one.

**Fix.** An origin records whether its restore had a time. A call continues an earlier one with the same records, or one that also asked for the latest state; it then reports both ends.
A single log that already takes appends is refused with both ends.

**Test.** `TestRestoreContinuesOnlyAnEarlierCallForTheSameState`, `TestRepeatOfAnInterruptedRestoreContinuesItAlthoughTheSourceHasAdvanced`.

**Cost.** A restore below cluster version 5 records no time, so its repeat gets only the report of both ends.
