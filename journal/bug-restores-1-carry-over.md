# restores-1, restores-4, restores-6: the carry-over was skipped, blocked a recovery, or undid a later change

**Found by** the independent test of restores.

| Bug | Symptom | Cause | Fix |
|---|---|---|---|
| restores-1 | A revoked token worked, and a lifted retention stayed, after removed nodes had returned. | Only the reconciler carried over. A join under a new ID overwrote the replaced catalog first, also after the loss of a WAL. | A join commits the carry-over before it saves its answer. |
| restores-4 | A recovery of the catalog from a copy never finished. | The new replica waited for the carry-over, which needed it as the leader. | The first state of the new history includes the carry-over. |
| restores-6 | Nodes that had changed nothing undid a lowered retention. | The last version before a recovery counted as unshared, since the survivor may have committed another delta for it. | The recovery records a checksum of the settings that this version changed. |

**Cost.** One field of the catalog. Recoveries below cluster version 3 lack it, and still keep the higher limit.

**Tests.** `test/virtual/fencing/carry_over_test.go` and `TestOtherDeltaForTheVersionOfARecoveryIsCarriedOver`.
