# hard-links: logs wait for an operator after `cp -al` and a crash (open)

Found by the independent test of the operator's tools. It deleted hard-linked copies of the directories of running nodes, and killed all nodes.
Every log then waited for `weir log recover`, in 2 of 2 runs. In one run of v0.2.0, which also continues from restored copies, the cluster stayed healthy.

## Cause

A change of a file's link count sets its ctime and leaves its mtime. So does `rsync -a --inplace` of an older copy. It is the same ambiguity as that of
`chmod -R` in [journal-22](bug-journal-22-waits-after-a-crash.md), and no fix was tried: a rule that continues here would continue from that restore too.

## The copy itself

Such a copy is no backup, because a node overwrites WAL files in place. A restore from it reported a corrupt WAL, and its recovery kept the records
but no cursor. It gave no wrong answer. `docs/operations.md` had named only `cp -a` and `tar`, and now excludes hard links.

## Test

`TestRemovalOfHardLinksBeforeACrashIsNoRestore`, an expected failure.
