# bucket-20: the verification accepted an outdated catalog, and no node replaced a lost one

**Found by** two independent tests, bucket-20 and operations-7.

**Symptom.** After the loss of the newest catalog object, a restore had a revoked token and a lifted retention. A leader without access to the store had the same effect, and hid all newer logs.

**Cause.** The verification discarded the result of its wait. Only the catalog's leader uploaded, once for each change.

**Fix.** The verification fails, and has a damaged object replaced. The leader lists the newest object every 20 s, and reads it every 10 minutes. Every other node uploads a change that the store
lacks a round later. A restore reports logs that are newer than its catalog.

**Test.** `TestLostCatalogObjectFailsTheVerificationUntilItIsUploadedAgain`, `TestOtherNodesUploadTheCatalogThatItsLeaderCannot`, `TestRestoreReportsTheLogsThatNoCatalogObjectHas`.

**Cost.** A listing every 20 s, and one on each node after a change. After an outage several nodes may upload the same catalog.
