# bucket-19: a restored log never started after the loss of a recent segment object

**Found by** an independent test, bucket-19.

**Symptom.** The plan had all records, and the restore failed after 60 s.

**Cause.** The plan closed the gap with tail objects, but told the voters that they needed none. The voters then repeated the plan's check on other objects.

**Fix.** The plan repeats its check without the tail objects to decide that. The voters no longer check.

**Test.** `TestRestoreTakesALostSegmentObjectFromTailObjects`.
