# retried-commit: librdkafka repeats an asynchronous commit after a later one (open)

- **Found by** the independent test of the group and forwarding fixes. A consumer committed asynchronously every 50 ms while a partition was unavailable for 8 s,
  and then committed offset 500 synchronously. The cursor ended at 80.
- **Cause:** by its protocol log, librdkafka repeats each failed commit as a new request, behind those that it has sent since. The coordinator stores them in that order.
- **Repeated** with confluent-kafka 2.17: the cursor ended at 80, 61 and 90 when the synchronous commit began during the outage. It stayed at 500 when that began at the restart.

## A broker cannot tell the repeat apart

A repeat is the same request with a new correlation ID. OffsetCommit has no sequence number, attempt count or, in the versions that librdkafka uses here, timestamp.
Member, generation and connection are equal too. So "80 fails, 500 succeeds, 80" is also what a consumer sends that seeks back to 80 and commits.

| Rejected, not built | Why |
|---|---|
| Refuse or ignore a lower offset | It breaks every deliberate rewind. |
| The same, only for an offset whose commit has failed on this connection | A consumer may well rewind to just that offset. An acknowledged rewind that is not stored skips records, whereas this bug only repeats them. |
| Answer a failed commit with a code that librdkafka does not retry | Synchronous commits, which are the remedy, would then fail in an outage that they survive now. |
| Hold a commit until the partition returns | The member's heartbeats wait behind it, so its session expires. |

- Apache Kafka was not tried.
- **Test:** `TestRetriedCommitOverwritesNoLaterOne`, an expected failure, sends these three requests around an outage. With the real client, their order depends on timing.

## Checked against cluster version 4

A cursor now stores the commit's metadata. The application chooses that text and Kafka defines no order on it, so the three requests above are still those of a
deliberate rewind. Storing offsets in the coordinator's log, as Kafka does, would only move the trigger from a partition's outage to the coordinator's.
Nothing was changed.
