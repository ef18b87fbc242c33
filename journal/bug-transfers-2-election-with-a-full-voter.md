# transfers-2: a quorum with a full disk replaced a stalled leader, and reads stopped

**Found by** the independent test of the fix of [records-3](bug-records-3-stalled-leader-with-cut-link.md) (901928b), which caused it.

**Symptom.** The leader's fsyncs hung, its link to one follower was cut, and that follower's disk was full. The other follower was elected and committed
nothing. 625 of 900 reads timed out, which the stalled leader would have served.

**Cause.** `canReplaceStalledLeader` counted a full node toward the quorum that works without the leader. That node gives no credit for the entries before
the new leader's no-op, and a leader serves reads only after that entry commits.

**Fix.** The quorum excludes full disks, as the leader's own rule for stepping down does. The rules for votes are unchanged. Treating a full disk as stalled was
rejected, because that would also start elections against a leader that is only full.

**Cost.** Appends wait for one of the three faults to end, as they did. That includes the catalog, whose entries a full node still accepts.

**Test.** The cases "full candidate" and "full voter" of `TestLeaderWithoutOneFollowerIsReplacedOnlyIfThatHelps`.
