# operator-6: `log recover` truncates a log whose majority has returned

Found by the independent test of the operator's tools. 7,070 of 10,002 records remained.

## Cause

The majority was checked once, before a verification of unbounded length.

## Fix

The plan is checked again on the catalog on which the recovery commits, and the survivor refuses a request that arrives after its
log has continued.

## Cost

A second survey of the nodes.

## Tests

`TestRecoveryRefusesAMajorityThatReturnsBeforeItCommits`.
