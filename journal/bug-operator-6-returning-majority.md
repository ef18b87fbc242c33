# operator-6: `log recover` truncates a log whose majority has returned (open)

Found by the independent test of the operator's tools. 7,070 of 10,002 records remained.

## Cause

The majority was checked once, before a verification of unbounded length.

## Fix

The plan is checked again on the catalog on which the recovery commits, and the survivor refuses a request that arrives after its
log has continued.

A majority that returns after that check is still dropped, and archives its records. No order of steps prevents that: a further
check needs a further commit, during which the majority can return as well.

## Cost

A second survey of the nodes.

## Tests

`TestRecoveryRefusesAMajorityThatReturnsBeforeItCommits`. `TestRecoveryKeepsTheRecordsOfAMajorityThatReturnsDuringItsCommit` is
expected to fail.

## Checked again for v0.4.0

The reason does not depend on a format. Two designs would pass the test, and only move the window: a committed intent followed by another check,
and a survivor that copies the records of returned replicas before it serves. Whatever the last step is, the majority can return during it, and the
command cannot tell that from a return just after its end. Refusing until the majority answers is the state that the operator has asked to leave.

What the design does remove is the wrong answer that followed: the recovered log [skips the offsets](offset-reuse.md) of the archived records, so none
of them comes to name another record.

The conditions on catalog changes do not widen the window: a recovery is planned again after any change of its log or of a node.
