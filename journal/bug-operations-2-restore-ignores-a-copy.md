# operations-2: a restore into the source's own cluster ignored `--object-store`

**Found by** an independent test, operations-2.

**Symptom.** The plan read a copy of the objects. The new log read the cluster's own store, which lacked them, and never started.

**Cause.** Every origin in the cluster's own backup followed the node's URL, so that a backup can move.

**Fix.** An origin records that it is in another store, and then keeps its URL.

**Test.** `TestRestoreReadsACopyOfTheClustersOwnBackup`.

**Cost.** Such a restore needs cluster version 5.
