# imports-2: the export of an intact archive without a WAL exits with status 1

The store now records its first offset in its manifest, and marks the end of its frames in a reused file. This file describes the time before
the [masked format](foreign-content.md).

- **Found by** the independent test of the fix of [archive-gaps](bug-archive-gaps-silent-export.md), in one run: a log with retention, a clean stop and a removed WAL.
  The independent test of archives and recoveries confirmed both causes.
- **Symptom:** the export prints every record, and then reports unreadable data, or missing first offsets.
- **Causes:** the old content of a reused segment file looks like damaged last records. Since [drills-2](bug-drills-2-lost-first-segment.md),
  the export also names the offsets that retention has removed. Only the WAL records where a store begins and ends.
- **Failed attempt:** taking zero padding that no run with higher offsets follows for old content. That ended the false report, but hid a real loss.
  A lost write of the last frame's first block leaves the same padding, and then the rest of that frame. Old content begins with the rest of a frame too,
  whose header the new frames have overwritten, so no hash tells the two apart.
- **The removed offsets** need a format change: retention leaves the same files as the loss of a first segment. Only a trimmed log reuses files,
  so a fix of the tail alone would rarely change the exit status.
- Both earlier fixes stay, because an export that silently omits records is worse.
- **Tests:** `TestArchiveWithoutAWALReportsNoTrimmedOffsetAsMissing` and `TestOldContentOfAReusedFileIsNoUnreadableTail` are expected failures.
  `TestLostWriteInAReusedFileIsAnUnreadableTail` fails with the attempt.
