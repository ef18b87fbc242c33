# audit-2: an idle log never expired if its leader changed more often than its retention age

Found by the independent audit of histories. With an age of 5 s and a transfer every 3 s, all records remained after 50 s. Idempotency keys
and idle producers had the same fault.

## Cause

Log time advances only between two entries of one term. An idle leader proposed one entry at the start of its term and the next at the due
time, so a term that ended earlier counted nothing.

## Fix

While something waits to expire, an idle leader proposes an entry whenever the length of its term has doubled. The first follows after a
minute, or after a sixteenth of a short retention age and at least a second. Every longer term therefore counts at least half.

An entry after each sixteenth of the age was tried too. It counts nothing with 90 days and a daily restart, and with a short age it kept an
idle log checkpointing.

## Cost

An idle log with something to expire has about 16 more entries in a term of a month. Other idle logs still have none. Terms that are shorter
than the first interval still count nothing.

## Tests

`TestIdleLogExpiresAcrossLeaderChanges` and `TestIdleRecordsAndKeysExpireInShortTerms`.
`TestRetentionBySizeThenAge` required that a log with an age has no entry while it is idle. It now removes the age for that check.
