# history-1: a follower with a hung disk blocks an election (open)

Found by the independent history check. Two restarted nodes elected no leader in 40 s while the third node's fsync hung.

## Cause

Restarted voters wait for a reachable voter whose log is ahead, which may reveal a rollback. That voter reported its log in memory,
with an entry that it had never stored, and it could not campaign.

## Fix

A ballot names the last entry that is durable or committed. Any later entry has counted toward no commit on that voter.

A disk that hung while its node opened the stores had the same effect, because an unstarted replica did not answer. It now abstains if
the candidate's log reaches the one in its WAL, unless its directory is suspect or its log has diverged.

The wait for a voter whose *durable* log is ahead stays unbounded. If one restarted voter was rolled back without a trace, the hung
disk has the only copy of an acknowledged append. The status names that node, and stopping it ends the wait.

## Cost

None.

## Tests

`TestRestartedMajorityDoesNotWaitForAnEntryThatAHungDiskHasNotStored`,
`TestRestartedMajorityResumesWhileTheStartOfANodeHangs`, `TestRestartedMajorityWaitsForAnUnstartedReplicaThatIsAhead` and
`TestLogWithoutALeaderNamesAHungVoterOnlyIfItsLogIsAhead`.
`TestRestartedMajorityResumesBesideAHungVoterThatIsAhead` is expected to fail.
