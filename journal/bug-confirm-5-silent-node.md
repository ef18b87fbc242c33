# confirm-5 and confirm-6: a node that uploads nothing reports success

- **Found by** an independent test, confirm-5 and confirm-6. One of three nodes ran with `--object-store none`. A log that it led was deleted without a refusal and undeleted with half of its records, and neither `weir status` nor a metric showed its lag.
- **Cause:** that node took its own setting for the end of the cluster's backup. It confirmed the last upload of a closing log, skipped that upload for a deletion that it received, and counted no pending record.
- **Fix:** it confirms no upload, and skips one only if no node reports a store. It asks one other node every 2 s, and reports an error and its pending records while any has a store.
- **Cost:** a deletion of a log that it leads waits, closed, until another node leads or the command is repeated with `--skip-upload`.
- **Not done:** the problem is only `info`, for the reason in [runbooks-1](bug-runbooks-1-rolling-backup.md): a rolling restart must be able to end the backup. `WeirBackupFailing` and `WeirBackupBehind` fire.
- **Tests:** `TestNodeThatUploadsNothingIsReportedAndConfirmsNoDeletion`, `TestRollingRestartEndsTheBackup`.
