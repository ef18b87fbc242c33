# A different batch was acknowledged as a retry

- **Found by** the independent test of the Kafka listener. With KafkaJS, a killed leader and batches that end alike, an acknowledged batch was missing.
- **Cause:** KafkaJS rewinds its sequence after a failed request. The log compared only the sequence and the last record.
- **Fix:** payload and state version 3 have a 64-bit hash of all records. Timestamps are left out, because KafkaJS renews them at each attempt.
- **Rejected:** comparing with the stored records needs no new format, but fails once retention has removed them.
- **Cost:** a producer takes 620 bytes instead of 360. Batches stored before cluster version 3 keep the former comparison, so that replicas agree.
- **Tests:** `TestDifferentBatchWithAStoredSequenceIsNotAcknowledged`, `TestVersion2EntriesKeepTheirResults`.
