# vault-2: `weir archive export --data-dir` failed on a read-only mount (fixed)

- **Found by** the independent test of archives and recoveries, on real processes. The export printed no record, and failed with `read-only file system`.
- **Cause:** the command opened the archive's store as a node does. That opens every file for writing, syncs the directory, removes trimmed
  segments and orphaned indexes, and truncates an invalid index. On a writable mount, an export could therefore change the directory.
- **Fix:** `archive list` and `archive export`, the only commands that read a stopped node's directory, use `vfs.NewInspectionFS`. It opens files read-only and skips that housekeeping.
  `store.Directory.Inspect` would not do, because its reads do not pass damaged frames.
- **Cost:** none. An export through a running node is unchanged.
- **Tests:** `TestExportOfADataDirectoryChangesNoFile` and `TestInspectionFSOpensNoFileForWriting`.
