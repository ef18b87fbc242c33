# A recovery under `--throttle-writers` never ended (flakes-1)

- **Found by** the first test that requires this promise. The scenario checks it only as a target.
- **Symptom:** with writers of 2 MiB/s, a follower's disk of 1.5 MiB/s and a backlog limit of 2 MiB, the lag stayed at 4 to 8 MB until the load ended.
- **Cause:** a recovery takes several snapshots, and each installation cleared the follower's rate hint. Until the next report of progress, the leader
  admitted everything that the client had queued, which undid the gain of the round.
- **Fix:** the hint lasts until the follower receives an entry, or for 5 s after the last report of progress.
- **Cost:** a replica of a log that becomes idle campaigns later than the others for those 5 s. A follower that stays slower than the
  writers pauses again, since only a recovery is throttled.
- **Test:** `TestRecoveryThatIsSlowerThanThrottledWritersEnds`. Without the fix, 0 of 8 recoveries ended within the load's 60 s. With it, 10 of 10 ended in 15 to 21 s.

That test also stopped virtual time: `vfs.FaultFS` held a `sync.Mutex` during a write, while a sync of the same file waited for it. Any virtual test
with fault injection and a slow disk could hang so. It now uses `iolock.Mutex`.
