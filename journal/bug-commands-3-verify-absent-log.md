# commands-3: `weir verify NAME` called an existing log absent

**Found by** the independent test of commands.

**Symptom.** A partitioned server answered `log not found` for a log that was created after the partition.

**Cause.** `Verify` took absence from an unconfirmed copy of the catalog as definite.

**Fix.** It answers `UNAVAILABLE`, as `DescribeLog` does, and the command asks the next server.

**Cost.** Without the catalog's leader, a misspelled name is reported as unavailable.

**Tests.** `TestIsolatedNodeReportsNothingAsAbsent`, `TestCommandsReportOnlyProvenResults`.
