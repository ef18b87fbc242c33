# bucket-15: records that DeleteRecords had removed stayed in the object store

**Found by** two independent tests, bucket-15 and review-4.

**Symptom.** They were still there after 30 days, unless the catalog had changed otherwise.

**Cause.** A list of fields decided whether the catalog needed an upload. It lacked `IsTrimmed`, which the collector reads from a catalog object.

**Fix.** The comparison clears the nodes and the placement, and compares all the rest of the stored form.

**Test.** `TestEveryChangeButOneOfThePlacementNeedsAnUpload`.

**Cost.** A deletion can cause up to three catalog objects instead of one.
