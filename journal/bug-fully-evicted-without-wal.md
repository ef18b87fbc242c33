# fully-evicted: a replica without a WAL and without a local record was not found

- **Found by** an independent review, as lead 1 beside review-1.
- **Symptom:** `weir log recover` found no history, although the store had every record. A former majority in that state archived nothing.
- **Cause:** a store that had evicted its last segment had no file, so nothing named the log or the position at which its objects must end.
- **Fix:** such a store keeps its next segment as an empty file, whose name has that position. An eviction creates it before it removes the other files, and a start creates it if it is absent. The first new frame renames it, and a refill or a trim removes it.
  Recovery and archive then find the objects as in [review-1](bug-review-1-local-start-as-trim.md). No local seal is left, so the cursors, gaps and sizes come from the newest uploaded checkpoint of that history, limited to the store's end.
- **Tests:** `test/virtual/backup/wholly_evicted_test.go`, `TestWhollyEvictedStoreKeepsItsStart`, `TestTrimRemovesTheStartMarker`.
- **Cost:** one inode for each such replica, and two syncs of the directory: at the eviction and at the next append. The format is unchanged, because a crash could always leave that file.
- **Left:** a log that v0.4.0 has wholly evicted gets the file at the node's first start with its WAL. On a disk that refuses the file, a later checkpoint creates it.
- **Not chosen:** keeping the last segment, which thousands of idle logs would multiply beyond a disk; the position in the manifest's header, which needs a new version and a second kind of store in every listing.
- **Seen later:** an independent test found the empty file still present 15 to 60 s after a refill or a trim, without harm.
