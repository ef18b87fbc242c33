# Fetch reported an end below acknowledged records

- **Found by** the independent test of the Kafka listener, at new and at partitioned leaders.
- **Cause:** Fetch required only that the replica believed that it led.
- **Fix:** each request starts with a read barrier on all its partitions at once.
- **Cost:** a round trip to a majority per Fetch, with messages for each partition, also an idle one. It was not measured.
- **Test:** `TestFetchNeedsAConfirmedLeader`.
