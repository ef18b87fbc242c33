# guards-2: lookups of a frequent key take twice the memory limit

Found by the independent test of the guards. 64 clients looked up a key that every record had. The node reached 2,120 MiB, 128 lookups
took 44 s, and an append to another log timed out.

## Cause

A lookup copied every match of five frames at once, whatever its limit, and was charged 1 MiB. The search of unapplied entries also
collected every match, and each kept its whole append in memory.

## Fix

Both searches count the matches of a batch, and copy only the last ones that the result can hold. A search of the store is charged 6 MiB.

## Cost

By default, 10 lookups read the store at a time instead of 64. The key index still has one entry per record, so a lookup reads 8 bytes
for each match in a segment.

## Tests

`TestLookupOfAFrequentKeyCopiesOnlyItsResult`. The case now takes 1.7 s and 350 MiB. With 9 million records of that key it takes 523 MiB.
