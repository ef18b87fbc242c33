# storage-4: key lookups miss records after the repair of over 4 GiB

Found by the independent test of storage. After a replica had lost its segment files and repaired them, 20 of 20 lookups succeeded
without a record.

## Cause

Missing files open as one segment, which the repair writes as one file. A key entry has 32 bits for the frame's position, and the
higher bits went into the key's hash. The index had a valid checksum, so it was never rebuilt.

## Fix

An entry holds the position modulo 4 GiB, and a lookup reads every position that it can mean. The sealed index of such a segment has
a new version, so one that v0.2.0 wrote is rebuilt.

Not built: cutting segments during the repair. It would not mend the files that v0.2.0 has written already.

## Cost

In such a segment, a match reads one more block per 4 GiB. Its index is built in memory as a whole, and retention removes its file
only as a whole, as before.

## Tests

`TestLookupFindsKeysBeyondFourGiBOfOneSegment`. The lookup error that the control once had did not show again.
