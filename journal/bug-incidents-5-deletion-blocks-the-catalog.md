# incidents-5: a deletion on a hung mount blocked all catalog changes of its node

**Found by** an independent test, incidents-5.

**Symptom.** After one `weir log delete --skip-upload`, creations timed out and a node could not join.

**Cause.** The deletion object was written inside the change of the catalog, and a call to a hung mount does not return.

**Fix.** It is written between two attempts of the change, which compares the entries again. The deletion waits 5 s for it at most.

**Test.** `TestDeletionThatWaitsForTheStoreDelaysNoOtherChangeOfTheCatalog`.

**Cost.** One more round trip to the catalog's leader for each deletion.
