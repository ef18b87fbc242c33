# runbooks-4: the redundancy metrics omit a log that has one voter left (open)

- **Found by** an independent test, runbooks-4. After a forced recovery from one of three nodes, `weir status` counted the log, but `weir_logs_without_spare` and `weir_logs_with_one_history_copy` were 0.
- **Cause:** the gauges take a leader without followers for a log with `--replicas 1`.
- **Fix to try:** give the replica its log's replica count.
- **Expected failure:** `TestRedundancyMetricsCountALogWithOneVoterLeft`.
