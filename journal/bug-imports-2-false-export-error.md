# imports-2: the export of an intact archive without a WAL exits with status 1 (open)

- **Found by** the independent test of the fix of [archive-gaps](bug-archive-gaps-silent-export.md), in one run: a log with retention, a clean stop and a removed WAL.
- **Symptom:** the export prints every record, and then reports unreadable data.
- **Cause:** probably the old content of a reused segment file, which looks like damaged last records. Since [drills-2](bug-drills-2-lost-first-segment.md),
  the export also names the offsets that retention has removed. Only the WAL records where a store begins and ends.
- **No fix was tried.** Both earlier fixes stay, because an export that silently omits records is worse.
- **Test:** `TestArchiveWithoutAWALReportsNoTrimmedOffsetAsMissing`, an expected failure for the removed offsets.
