# to-time-clock: `--to-time` kept records with later timestamps

**Found by** the [independent check](independent-check.md#finds).

**Symptom.** After a leader's clock was hours ahead, a restore to a time kept 1,138 records instead of 491.

**Cause.** A checkpoint qualified by the time of its capture alone.

**Fix.** Its last timestamp must qualify too, so the result follows the timestamps, as documented. Records that were uploaded before the time but have later timestamps are reported, with the time that includes them.

**Test.** `TestRestoreToATimeOmitsLaterRecordsAfterAClockStep`.
