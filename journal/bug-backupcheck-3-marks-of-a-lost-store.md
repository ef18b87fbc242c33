# backupcheck-3: after `weir backup init`, lost records counted as uploaded

- **Found by** an independent test, backupcheck-3. A node restarted 2 s after the command. The status was healthy, nothing was uploaded again, and a restore returned six empty logs without a warning.
- **Cause:** the logs kept the upload marks of the lost store, and the request for their repair was only in the leaders' memory.
- **Fix:** the catalog change that records the store also sets `NeedsReupload` on every log. While it is set, nothing of the log counts as uploaded, no trim passes, no deletion ends, and a restore lists all
  its objects and warns if there is none. The leader clears it once it has read back or replaced the objects up to the marks, and a segment object has replaced the tail objects.
- **Not chosen:** lowering the marks. Evicted records cannot be uploaded again, so the marks of such a log would never rise, and its retention would stop for good. Now its loss is reported, and the upload goes on.
- **Cost:** the command needs cluster version 5. Retention waits for the upload, also if the store has lost only its identity.
- **Test:** `TestUploadAfterAnInitializationIsPendingAndSurvivesARestart`.
