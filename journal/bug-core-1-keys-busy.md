# core-1: a log at its key limit refuses new keys for a whole window (open)

Found by the independent test of the core. With a window of 30 s and about 10% too many keys, refusals lasted 29 s, and over 81 s
with leader transfers.

## Cause

Keys expire only when an entry advances log time. Refused appends make no entry, and `planKeys` waits for the newest key's expiry.

## Fix

Not reached. An append without a key each second limited the refusals to 4 s.

## Cost

None yet.

## Tests

None yet.
