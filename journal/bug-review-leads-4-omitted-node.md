# review-leads-4: `log recover --yes` omits a paused node

Found by the independent test of the design review's leads. The node that the dry run had chosen was left out without a word.

## Cause

A briefly silent node counted as lost.

## Fix

The nodes remember which of them a dry run reached, and the recovery refuses to leave one out.

## Cost

A [file](bug-forgotten-dry-run.md) on each node that a dry run reaches.

## Tests

`TestRecoveryRefusesToOmitANodeThatItsDryRunReached`.
