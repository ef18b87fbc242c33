# retried-commit: librdkafka repeats an asynchronous commit after a later one (open)

- **Found by** the independent test of the group and forwarding fixes. A consumer committed asynchronously every 50 ms while a partition was unavailable for 8 s,
  and then committed offset 500 synchronously. The cursor ended at 80.
- **Cause:** by its protocol log, librdkafka repeats each failed commit as a new request, behind those that it has sent since. The coordinator stores them in that order.
- **Rejected, not built:** refusing a lower offset. The request equals that of a consumer that rewinds on purpose.
- Apache Kafka was not tried. There is no test.
