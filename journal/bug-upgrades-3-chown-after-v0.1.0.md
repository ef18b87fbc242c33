# upgrades-3: `chown -R` during an upgrade from v0.1.0 stops every log

Found by the independent test of upgrades. After a clean stop of v0.1.0 and `chown -R` on all nodes, the catalog and every log waited for a
forced recovery. v0.2.0 resumed, because it let a majority of suspect replicas confirm each other, which loses appends after a restore.

## Cause

v0.1.0 records no clean stop, so its directory is judged by change times, [as after a crash](bug-journal-22-waits-after-a-crash.md).

## Failed attempt

Any file that v0.1.0 creates anew at a start would reveal a restore by its inode or birth time. To find one, a directory was copied after a
clean stop, took 51 more appends under v0.1.0, and was restored with `cp -a copy/. data`. Every name, inode, birth time and modification time
equalled that at the first stop. Only the change times differed, as after `chown -R`. A rule that accepts one accepts the other, and loses
those appends.

## Cost

None.

## Test

`TestChmodAfterACleanStopOfVersion1IsNoRestore` is expected to fail, and requires that the restore is detected.

## In v0.4.0

A stop of the whole cluster does not change the argument: the files are equal, so only the operator knows. `--trust-v0.1-directory` is that
statement, and a step of the upgrade. It acts only on a stamp of v0.1.0, which the start converts, so a flag that stays in a manifest hides no later
restore. A copy with another inode is still refused. Without the flag, the logs wait as before.

`TestConversionKeepsEverySignOfARestore` and `TestOlderClusterStopsForItsUpgrade` test the flag. The expected failure stays, for a start without it.
