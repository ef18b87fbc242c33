# static-member: the only static librdkafka member is fenced

- **Found by** the independent check of Kafka clients' histories: after an outage slightly longer than its session timeout, the consumer ended with the fatal `FENCED_INSTANCE_ID`.
- **Cause:** librdkafka clears its member ID at that timeout, and then sends a commit that has waited. The coordinator took the empty ID for that of a replaced member.
- **Fix:** an empty member ID gets `UNKNOWN_MEMBER_ID`. The commit is still refused, and the member joins again.
- **Test:** `TestStaticMemberWithoutAMemberIDIsNotFenced`.
