# removals-6: a stopped node of v0.2.0 is removed without the wait for its archives

**Found by** the independent test of the fix of [upgrades-5](bug-upgrades-5-early-decommissioning.md).

**Symptom.** An upgraded controller decommissions such a node at once, instead of after `--repair-after`. The archives stay on its disk, and the command
warns that the node must be checked for them.

**Cause.** v0.2.0 never sets `has_archives`, which `recordNodes` takes for a report of no archives.

**Fix.** The controller tells these nodes by their `max_cluster_version`, and their reports prove nothing about archives. While such a node is
decommissioning and answers, each round reads the archives from its status, so it stays until they are deleted.

**Cost.** A stopped node of v0.2.0 waits for `--repair-after`, with or without archives.

**Limit.** v0.2.0 cannot report records that await an archive, and a controller of v0.2.0 waits for nothing.

**Test.** `TestUnreachableNodeThatCannotReportArchivesIsKept`.
