# journal-1: two recoveries of one copy repeat log IDs and generations

Found by the review of the documented limits, and shown on real processes. A client from between the two recoveries skipped records, or reached another log.

## Cause

Everything that a recovery derived was a function of the copy.

## Fix

Each recovery has a random nonce. It enters the generation, the catalog's history ID and the next log ID.

## Cost

None in availability. The nonce needs cluster version 3, so a copy of v0.2.0 has none in its first recovery of the catalog. A generation has 20 random
bits. Kafka's leader epochs come from Raft terms, and can still repeat.

## Test

`TestTwoRecoveriesOfOneCopyShareNoLogIDOrGeneration`.
