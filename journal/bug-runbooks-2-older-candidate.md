# runbooks-2: a restore during the upgrade reuses offsets without a recovery

**Found by** the independent test of the operator's procedures.

**Symptom.** Three nodes were restored while one ran v0.2.0. All 12 logs continued at the end of the copies, and a consumer that sent its
recovery generation skipped 10 records without an error.

**Cause.** The fix of [journal-5](bug-journal-5-restored-majority.md) is a check by the candidate. One of v0.2.0 makes that check only if a
ballot has the flag for a log below the voter's floor, so it won with the votes of the upgraded, suspect nodes.

**Fix.** Every granted vote has that flag, now `FlagRefuseRestrictedQuorum`. v0.2.0 reads it for nothing else, and v0.1.0 ignores it on a vote.
Such an election needs every voter, so one upgraded voter is enough. A single restored node is no quorum, and catches up as before.

**Rejected.** The flag on suspect votes alone misses two restored nodes of v0.2.0 beside a current, upgraded one. Refusing older candidates
would stop the restore of one node whenever they have the longest log.

**Cost.** During the upgrade, a false suspicion of a majority already needs `weir log recover`.

**Limit.** A log without an upgraded voter keeps the rule of v0.2.0. So does the count of a candidate of v0.2.0 in a joint configuration, which
waits only if both halves have a suspect majority. A candidate of v0.1.0 has no such check. Upgrading each node before it starts on its copy avoids all three.

**Test.** `TestEveryVoteMakesAnOlderCandidateCheckForARestrictedQuorum`.

**In v0.4.0.** The flag and its test are gone: [no node of v0.2.0 runs beside this release](cluster-version.md#rolling-upgrades-from-one-release).
