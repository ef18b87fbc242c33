# offsetcheck-1: a plain cursor update still lowered a cursor that was being raised

- **Found by** an independent test of the fix of [journal-10](bug-journal-10-plain-requests.md), offsetcheck-1.
- **Symptom:** 43 of 100 overlapping pairs left the lower offset.
- **Cause:** the comparison was a read before the proposal, and saw no update in flight.
- **Fix:** the shard compares with the committed offset and those in flight, in the step that proposes.
- **Test:** `TestPlainUpdateLowersNoCursorThatIsBeingRaised`.
