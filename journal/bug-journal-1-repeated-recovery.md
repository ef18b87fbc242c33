# journal-1: two recoveries of one copy repeat log IDs and generations

Found by the review of the documented limits, and shown on real processes. A client from between the two recoveries skipped records, or reached another log.

## Cause

Everything that a recovery derived was a function of the copy.

## Fix

Each recovery has a nonce of its time and 20 random bits. It enters the generation, and with it Kafka's leader epoch, and the next log ID.

The nonce is also the catalog's history ID. That ID had begun with the count of recoveries, so a lost node that had seen more of them than
a restored copy returned and replaced the cluster's catalog. The latest recovery now wins.

## Cost

None in availability. The nonce needs cluster version 3, so a copy of v0.2.0 has none in its first recovery of the catalog. A generation has 20 random
bits, and a Kafka leader epoch 10. A wrong clock can make an earlier recovery win, which archives the later one's records.

## Tests

`TestTwoRecoveriesOfOneCopyShareNoLogIDOrGeneration`, `TestLatestRecoveryReplacesAHistoryWithMoreRecoveries`.
