# copies-1: a restart after a move archived replicas of logs that were once recovered

**Found by** the independent test of the recovery fixes. The fix of [removals-5](bug-removals-5-later-directory.md) (4aea4e8) caused it.

**Symptom.** A node restarted between saving a finished move and deleting its replica. If the log had ever been recovered, the node archived the replica,
`weir status` reported records that are in no log, and the node's decommission waited for that archive. Nothing was lost.

**Cause.** A moved replica archives its records from each recovery that follows its last listing. The saved catalog no longer listed it, so all recoveries counted.

**Rejected.** Taking the recoveries in the saved catalog for earlier than the move would lose records: a node also saves the catalog after a failed archive,
and when it replaces lost `catalog` files. The WAL's catalog position is written after the save, so it would only narrow the window.

**Fix.** When a node starts or updates a replica, it adds the log's recovery generation to the replica's mark in the WAL. Without a listing, only the
recoveries after that generation count. A missing or unknown generation still counts them all.

**Cost.** One asynchronous WAL value for each replica of a recovered log. A node of v0.2.0 that stops in that window and is then upgraded has no mark, and archives.

**Tests.** `TestRestartBeforeTheDeletionOfAMovedReplicaLeavesNoArchive`, and `TestReplicaThatMovedBetweenRecoveriesArchivesTheLostRecordsWithoutItsCatalog`
for the rejected design.
