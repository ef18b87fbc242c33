# sarama-recreation, confirm-13: an empty recreated log has two first offsets

- **Found by** independent tests, sarama-recreation and confirm-13. Sarama skipped to the end if the first record arrived between its requests for the group's offset and for the earliest.
  A read from the `first_offset` of a `NOT_FOUND` got `OFFSET_OUT_OF_RANGE`.
- **Cause:** a log's range is [0, 0) until its first record jumps to the catalog's first offset.
- **Fix:** Kafka clients get that first offset from the creation on, as the earliest, the latest and a group's offset. Reads and cursors accept it on every interface.
- **Not changed:** gRPC and HTTP still report the end 0 for such a log, because an append that expects the reported end must succeed. Both offsets name the same position there.
- **Tests:** `TestGroupOffsetStaysInRangeWhenARecreatedTopicGetsItsFirstRecord`, `TestEmptyRecreatedTopicAcceptsTheFirstOffsetThatItReports`. The seeded checker accepts that one offset as the end of an empty log.
