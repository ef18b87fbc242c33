# procedures-2: a later replica's segments enter an old archive

Found by the independent test of the recovery procedures. The export failed, or printed the recovered log's records.

## Cause

After the loss of its WAL, a node took its store for that of the replica that an earlier recovery had dropped. The archive existed,
so the move of the files was repeated as if it had been interrupted.

## Fix

A `.pending` file marks an archive until its files have moved. A complete archive takes a store only if the WAL names the replica.

## Cost

Three more fsyncs per archive. Archives that v0.2.0 has mixed stay so.

## Tests

`TestLaterStoreOfARecoveredLogStaysOutOfItsArchive`.
