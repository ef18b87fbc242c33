# latecheck-1: after `weir backup init`, records that only followers have count as uploaded

- **Found by** an independent test, latecheck-1. The leader had evicted most of a log, and its followers had not. Seconds after the initialisation nothing was pending. A deletion then succeeded, and the undeleted log lacked those records.
- **Cause:** `startReupload` takes the records that the leader's disk lacks for lost, and clears `NeedsReupload`. A follower uploads its own only when its audit reaches the log.
- **Open:** no fix was tried. The flag must stay until the objects reach back to the first record of any voter, and the followers must be asked to upload. Keeping it after every loss would stop retention for good if all replicas have evicted some records.
- **Test:** `TestUploadAfterAnInitializationWaitsForTheRecordsOfAFollower`.
