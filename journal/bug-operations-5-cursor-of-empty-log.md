# operations-5: the backup lacks the cursors of an empty log from v0.3.0

- **Found by** an independent test, operations-5. After the upgrade and a successful verification, the restored log had no cursor.
- **Cause:** a log is uploaded from its upgrade entry on, and an idle log without records never proposed that.
- **Fix:** one with a cursor does.
- **Test:** `TestIdleLogWithOnlyACursorIsUpgraded`.
