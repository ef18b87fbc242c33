# bucket-3: a restore drops records that are reported as uploaded

- **Found by** an independent test, bucket-3. 64 of 80 MiB of a backlog were uploaded and reported, and the restore had none of them.
- **Cause:** the marks advanced with each object, but a restore ends at a checkpoint.
- **Fix:** `uploaded_offset` and the pending age count from the last checkpoint without a gap before it. The log records only tail marks that have one, and moves the tail mark to a segment mark before one without a checkpoint replaces that.
  No format changes. A new leader repeats the tail ranges after the last checkpoint.
- **Test:** `TestUploadedOffsetCountsOnlyWhatARestoreReturns`.
