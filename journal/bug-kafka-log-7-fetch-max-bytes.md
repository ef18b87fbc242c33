# A Fetch response exceeded `max_bytes`

- **Found by** the independent test of the Kafka listener: librdkafka with a tight receive limit got no record.
- **Cause:** the budget counted stored sizes, without Kafka's batch headers.
- **Fix:** the records are cut to their encoded size. Only the response's first record may exceed the request's limit, and only a partition's first its own.
- **Cost:** the records that were cut are read again.
- **Test:** `TestOnlyTheFirstRecordOfAFetchExceedsMaxBytes`.
