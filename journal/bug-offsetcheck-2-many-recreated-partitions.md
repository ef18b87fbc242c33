# offsetcheck-2: a producer stalls on a recreated topic with many partitions

- **Found by** an independent test of the fix of [connectors-11](bug-connectors-11-continued-sequence.md), offsetcheck-2. With 1,000 partitions on one node, a Java producer needed 26 s instead of 3, and sends with a short timeout expired.
- **Cause:** a connection counted the attempts of only 64 logs. The others got a retriable error without being counted, so each set of 64 needed its own three attempts, at the client's longest backoff.
- **Fix:** the limit and its expiry are gone. Each gap is charged to the memory of its connection, which the listener bounds. The case takes 2 s.
- **Cost:** 128 bytes for each log with a gap, until that log has another result or the connection ends.
- **Test:** `TestAllPartitionsOfARecreatedTopicStartTheirSequencesTogether`.
