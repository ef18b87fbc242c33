# bucket-2: the verification accepted a lost or damaged segment object while tails had a copy

**Found by** an independent test, bucket-2.

**Symptom.** The verification succeeded, and the reads of those records failed.

**Cause.** Its reader fell back on tail objects. The reader of evicted records does not, and the collector deletes them after 3 hours.

**Fix.** As for [bucket-1](bug-bucket-1-verify-misses-a-damaged-index.md): up to the end of the segment objects, only those count. The verification also compares each log's checkpoint with the last
uploaded one, which finds a lost cursor, and has the leaders upload again what is missing.

**Test.** `TestVerificationFailsForEachPartOfASegmentObjectThatAReaderNeeds`, `TestVerificationFindsALostCursorAndHasItUploadedAgain`.
