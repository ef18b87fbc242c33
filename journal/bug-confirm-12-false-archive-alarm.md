# confirm-12: the status says that the records of a moved log are in no log (open)

- **Found by** an independent test, confirm-12. A node started from a copy with a replica that had since moved, while the new node of that log was down. The cluster stayed `degraded` for 100 archived records that the log still served.
- **Cause:** the node archives what no replica confirms at that moment, and nothing compares the archive with the log later.
- **Fix to try:** compare the archive's last hash with the log, and report it as a duplicate if they match.
- **Expected failure:** `TestStatusReportsNoLostRecordsOfALogThatHasOnlyMoved`.
