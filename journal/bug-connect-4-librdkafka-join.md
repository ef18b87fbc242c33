# connect-4: a starting librdkafka consumer waits 5 minutes before it joins (partly open)

- **Found by** the independent test of Kafka clients at isolated nodes, also in v0.2.0. Of 80 consumers that started during a cut of one link, or as an isolation ended,
  2 to 11 stayed in the state `wait-metadata` without an error. librdkafka does not repeat the Metadata request of a join once it has failed for good.
- **Cause with a cut link:** Metadata omitted a live broker that the node suspected, and librdkafka destroyed that broker with the request on it.
- **Fix:** since the fix of connect-2, a coordinator stays listed. No consumer of 80 stalled in each of four runs. A suspected broker that leads no group log and no
  requested partition is still omitted; that was not tried.
- **Cause at the end of an isolation (open):** the isolated node closes the connection at each of the request's three attempts. 9 of 80 still stalled.
  Answering instead [keeps clients on that node](bug-subscribers-5-isolated-bootstrap-server.md).
- **Failed attempt:** listing all brokers for a request without topics raised that number to between 10 and 15.
- **Test:** `TestMetadataRequestOfAJoinSurvivesTheEndOfAnIsolation`, an expected failure. With `topic.metadata.refresh.interval.ms=5000`, no consumer stalled.
