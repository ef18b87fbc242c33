# `log recover` was refused just after a recovery of the catalog

Found by `TestReleasedDataOpensWhole`, in 11 of 24 runs with the archive of v0.1.0 on a busy machine. The command said that the log's
replicas had changed, and had to be repeated.

## Cause

The fix of operator-6 repeats its checks at the commit, and took any change of the log's next generation for a move. At cluster
version 1, a catalog's recovery is recorded only once the version has risen, and skips generations in every log.

## Fix

The next generation counts only if the survivor is a new replica, whose ID comes from it. A move changes the list of replicas, which
is compared as before.

## Cost

None.

## Tests

The test that found it. It depends on a race, so it does not fail in every run without the fix.
