# journal-22: a live majority waits after torn writes or `chmod -R` (partly open)

Found by the power loss runs and the simulator ([votes-after-restart.md](votes-after-restart.md)). It has three cases.

## A learner that missed its promotion: fixed

One voter held an uncommitted promotion, and the learner a later leader's entry. The learner refused that voter, and cannot
campaign. If a vote floor also ruled out the other majority, no replica could win, with every node up.

A learner now votes for a log that reaches its own configuration and commit index. Its later entries were committed without it, if
at all, so the outgoing voters vouch for them.

Checking that argument found a loss. A candidate with an uncommitted joint configuration won unanimously although a majority of its
outgoing voters had lost an acknowledged entry, because restricted votes had to form a quorum of both halves. Either half now makes the
log wait for an operator.

## A torn write while a node stays down: open

A write that a power loss tore, and that left no old sector, has the same bytes as an acknowledged write that was damaged later. With the
leader down, the two survivors see the same state in both cases. A rule that elects in the first loses an append in the second.

## `chmod -R` after a crash: open

It leaves the same inodes and times as `rsync -a --inplace` of an older copy
([restored-directories.md](restored-directories.md#telling-a-restore-from-a-chmod)). No further evidence was found.

## Cost

A log whose voters are changing waits for an operator if a majority of either its old or its new voters may have lost entries.

## Tests

`TestLearnerThatMissedItsPromotionVotesDespiteItsLongerLog`, `TestJointCandidateWaitsIfItsOutgoingMajorityMayHaveLostAnEntry` and
`TestFormerVoterThatIsALearnerRefusesALogFromBeforeItsDemotion`. The expected failures are
`TestMajorityResumesAfterATornWriteThatWasNeverAcknowledged` and `TestChmodAfterACrashIsNoRestore`.
