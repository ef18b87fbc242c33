# unknown-producer: an idempotent librdkafka producer stops after a failover (open)

Found in one run of the independent history check of the Kafka clients, at 960f7cf. Clients could not reach a partition's leader for 5 s, and another node
was killed. Two producers with the documented timeouts then got `UNKNOWN_PRODUCER_ID`; librdkafka treats that answer to a retry as fatal.
No record was lost or repeated.

The cause is unknown, no fix has been tried, and no test repeats it.
