# core-1: a log at its key limit refuses new keys for a whole window

Found by the independent test of the core. With a window of 30 s and about 10% too many keys, refusals lasted 29 s, and over 81 s
with leader transfers.

## Cause

Keys expire only when an entry advances log time. Refused appends make no entry, and `planKeys` waited for the newest key's expiry.

## Fix

After such a refusal, the leader plans an entry for the oldest key's expiry. A new leader already stamps its term at once.

## Cost

At most one control entry per second while a log refuses keys.

## Tests

`TestLogAtItsKeyLimitAcceptsKeysOnceTheOldestExpire`.
