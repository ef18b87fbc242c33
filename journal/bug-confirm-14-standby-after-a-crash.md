# confirm-14: a former standby cannot carry its log after a crash of all nodes (open)

- **Found by** an independent test, confirm-14. A replica had been on standby for 12 s, on a disk with 2.8 times the write rate. All nodes were killed, and another one stayed down. From 11 to 13 s after the restart on, 703 to 2,044 of 18,750 appends missed. Without a standby, none did.
- **Cause, inferred:** the needed replica goes on fetching its history, and its backlog reaches the limit.
- **Related:** [earlier runs](standby.md#independent-test) missed 63 and 77% after a power loss, and 139 and 346 appends after the loss of one voter beside a standby.
- **Test:** none. In virtual time, with 4 MiB/s and up to 16 s of missing history, appends missed only in the first seconds after the restart, and more did without a standby.
