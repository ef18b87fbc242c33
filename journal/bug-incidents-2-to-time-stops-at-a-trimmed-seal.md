# incidents-2: `--to-time` stopped at a seal that a trim had removed

**Found by** an independent test, incidents-2.

**Symptom.** An idle log expired wholly and got new records. Once the tail objects were collected, a restore to a time omitted those.

**Cause.** The trim removed the seal before a segment object had it. The replay took that gap in the bytes for lost records.

**Fix.** The replay passes a gap without offsets if the next checkpoint shows the trim, and begins the log there. A gap with offsets is now an error instead of a warning, and names the last time that can be restored.

**Test.** `TestRestoreToATimePassesASealThatATrimHasRemoved`, `TestRestoreToATimeNamesTheLastTimeBeforeALostObject`.

**Cost.** The time of such a trim is unknown. Unless the earlier records had expired by age, the restore warns and names a time that has them.
