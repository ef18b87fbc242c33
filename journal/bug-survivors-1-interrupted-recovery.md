# survivors-1: the survivor of an interrupted recovery was archived

**Found by** the independent test of the fix of [removals-5](bug-removals-5-later-directory.md), which caused it.

**Symptom.** A survivor was killed after its log's recovery had committed, and before it saved that catalog. The catalog was recovered before it returned.
It then archived the log's only replica, so the log could only be deleted.

**Cause.** Any recovery that a directory had missed counted as proof that it was another copy of the survivor. The true survivor is only known to have saved
the history in which its recovery commits, not the later ones.

**Failed attempt.** Counting only the recoveries in histories that the node had missed brought removals-5 back for a log that was recovered before the catalog:
a later directory's acknowledged record ended in no archive.

A second rule kept a log's only replica if the log was configured for more. That also kept another directory, and archived the true survivor of a log with
one replica, or after clock skew.

**Fix.** The survivor saves the recovery's nonce before it commits; see [removals-5](bug-removals-5-later-directory.md). Nothing is inferred any more.

**Tests.** `TestInterruptedRecoveryIsRepeatableAfterARecoveryOfTheCatalog`, and `TestLaterDirectoryOfASurvivorIsArchivedAfterARecoveryOfTheCatalog` for the
failed attempt.
