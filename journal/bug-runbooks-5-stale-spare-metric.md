# runbooks-5: weir_logs_without_spare is stale for idle logs (open)

- **Found by** an independent test, runbooks-5. After a follower's disk had filled, the status counted 30 idle logs, and the metric none of them. It also stayed too high after the disk had space again.
- **Cause:** a replica's gauges are cached until its next input, and a peer's health report is none.
- **Fix to try:** drop the cached values when a peer's health changes.
- **Expected failure:** `TestSpareMetricCountsIdleLogsWhoseFollowerHasAFullDisk`.
