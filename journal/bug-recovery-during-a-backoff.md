# `log recover` overlooked nodes that had returned up to 300 ms earlier

Found by one random failure of `TestRecoveryRefusesAMajorityThatReturnsBeforeItCommits` in CI. Over 1,800 repeats did not show it again, so that
this caused that failure is inferred.

## Cause

The check before the commit used pooled gRPC connections. During its reconnection backoff, such a connection fails each call without an attempt,
so a running majority counted as lost. That widened the window of [operator-6](bug-operator-6-returning-majority.md).

## Fix

The check ends by calling each lost node on a new connection. Waiting for the pooled ones was rejected, because it would take the whole timeout for
every log even when the nodes refuse connections.

## Cost

100 ms per recovered log while a lost node's host is silent.

## Test

`TestRecoveryRefusesAMajorityThatReturnsDuringAConnectionBackoff` fails 10 of 10 runs without the fix.
