# replicas-9: a tail deleted the intact segments of an inherited store

- **Found by** an independent test, replicas-9.
- **Symptom:** a node lost its WAL and one segment of a trimmed log. Its new replica deleted the later segments, which had 60 records that one other disk had.
- **Cause:** an inherited store that does not start at byte 0 is opened as the staged one. `FindAcknowledgedEnd` looked for frames beyond a hole only in the primary, so the tail skipped them.
- **Fix:** it examines both. A staged store that Open has found is also [held](held-stores.md) instead of removed when a later one replaces it, or when its first segment is lost.
- **Test:** `TestTailKeepsTheInheritedSegmentsAfterALostOne`.
- **Cost:** such a replica votes only once it has copied the stream up to the end of those segments, as one of an untrimmed log already did.
