# survivors-1: the survivor of an interrupted recovery was archived

**Found by** the independent test of the fix of [removals-5](bug-removals-5-later-directory.md), which caused it.

**Symptom.** A survivor was killed after its log's recovery had committed, and before it saved that catalog. The catalog was recovered before it returned.
It then archived the log's only replica, so the log could only be deleted.

**Cause.** Any recovery that a directory had missed counted as proof that it was another copy of the survivor. The true survivor is only known to have saved
the history in which its recovery commits, not the later ones.

**Failed attempt.** Counting only the recoveries in histories that the node had missed brought removals-5 back for a log that was recovered before the catalog:
a later directory's acknowledged record ended in no archive.

**Fix.** The replica stays if the recovery precedes those histories, and the log has one replica although it is configured for more. An interrupted recovery
leaves that state, and the log has no other replica that could overwrite this one.

**Cost.** Another directory that returns before the log's repair looks the same. It stays too, as it does without a recovery of the catalog.
The true survivor is still archived if its log is configured for one replica and it is not suspect, or if clock skew gives the log's recovery a higher
nonce than the catalog's later one.

**Tests.** `TestInterruptedRecoveryIsRepeatableAfterARecoveryOfTheCatalog`, and `TestLaterDirectoryOfASurvivorIsArchivedAfterARecoveryOfTheCatalog` for the
failed attempt.
