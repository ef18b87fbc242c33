# restores-7: a restored node that waited for the catalog blocked its recovery

**Found by** the independent test of restores.

**Symptom.** With two of three nodes restored, each `log recover _catalog --yes` failed after 10 s.

**Cause.** A restored node with a sole voter starts nothing until the catalog's majority answers. The command ended that wait only on its own node, and needed the other's replica.

**Fix.** A confirmed recovery ends the wait on every node whose replica it compares. Their sole voters are suspect, and wait for their own recoveries.

**Cost.** One more call for each replica of the catalog.

**Test.** `TestCatalogRecoveryEndsTheWaitOfOtherRestoredNodes`.
