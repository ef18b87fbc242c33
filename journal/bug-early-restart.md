# early-restart: a restart right after `weir log recover` made a restored log wait again

**Found by** a test in virtual time, in 5 of 5 runs, after an untraced report.

**Symptom.** A log's only replica was restored and recovered. Its node was killed when the command returned, and the log then accepted no append.

**Cause.** The recovery cleared the replica's suspicion in memory. Its exemption from the node's rollback mark became durable only at
the next periodic update, up to a second later.

**Fix.** The recovery waits until the replica leads, and runs that update itself. The periodic update could already run at that
instant, so no new durable state is possible.

**Cost.** Each recovery on a restored node takes one more WAL write. If the election takes over a second, the periodic update
saves the exemption as before, and a restart in between needs another `weir log recover`.

**Test.** `TestRecoveredLogSurvivesAnImmediateRestart`.
