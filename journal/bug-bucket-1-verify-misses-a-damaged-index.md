# bucket-1: the verification accepted a segment object with a damaged index

**Found by** an independent test, bucket-1.

**Symptom.** One flipped byte in a key filter failed every read of that object, in the source and after a restore. `weir backup verify` succeeded.

**Cause.** The verification had a reader of its own, which took the frames and never the index.

**Fix.** It reads segment objects through `objectsource`, the reader of evicted and restored records, and builds each state as a voter does (`restore/verify.go`).

**Test.** `TestVerificationFailsForEachPartOfASegmentObjectThatAReaderNeeds`.

**Cost.** One more request for each segment object, and one for each MiB.
