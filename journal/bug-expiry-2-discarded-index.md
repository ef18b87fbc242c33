# expiry-2: after a restart, damage to an expired record hides the retained ones

Found by the test of expiry. A sole replica trimmed, took no later append and restarted with one damaged byte in an expired record. None
of the segment's retained records was readable, and with a live idempotency key the replica did not start.

## Cause

The trim sealed the segment, whose empty successor has no file. The restart therefore made it active again and discarded its index. The
rebuild stopped at the damage. The new test also showed that a key lookup read the matches among expired records, and failed at their damage.

## Fix

A last segment stays sealed if its index ends at the checkpoint and no frame follows. A lookup skips the index blocks before the first
retained offset. So does a read by time, which an independent test of this fix found missing (restarts-1). Damage within that offset's block remains [space-2](bug-space-2-records-behind-damage.md).

The cost is one more attempt to read the index when a store opens. The test is `TestDamagedExpiredRecordHidesNoRetainedOneAfterARestart`.
