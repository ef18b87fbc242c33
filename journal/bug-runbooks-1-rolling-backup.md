# runbooks-1: a rolling restart that turns the backup on never ends

- **Found by** an independent test, runbooks-1. After the first node had `--object-store`, the cluster stayed `degraded`, and the procedure says to wait for `healthy`.
- **Cause:** the other nodes reported their records as pending, which only their own restart could change.
- **Fix:** a node that has run since before the backup began reports them as `info`. One that starts without the setting after that still degrades the cluster.
- **Test:** `TestRollingRestartTurnsTheBackupOn`.
