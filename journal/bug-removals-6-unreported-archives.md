# removals-6: a stopped node of v0.2.0 is removed without the wait for its archives (open)

**Found by** the independent test of the fix of [upgrades-5](bug-upgrades-5-early-decommissioning.md).

**Symptom.** An upgraded controller decommissions such a node at once, instead of after `--repair-after`. The archives stay on its disk, and the command
warns that the node must be checked for them.

**Cause.** v0.2.0 never sets `has_archives`, which `recordNodes` takes for a report of no archives.

**Why it is open.** No fix was built. The controller could tell these nodes by their `max_cluster_version`, but each of them would then wait for
`--repair-after`, with or without archives.

**Test.** `TestUnreachableNodeThatCannotReportArchivesIsKept` is expected to fail.
