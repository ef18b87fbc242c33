# consumers-2: one log without a majority stalls a producer's healthy logs

- **Found by** an independent test, consumers-2. With two of five nodes down, a librdkafka producer's records for healthy logs took up to 10 s.
- **Cause:** a node closes a connection that asks twice for a leader which only suspected nodes may know ([subscribers-9](bug-subscribers-9-smaller-side.md)). librdkafka asks for its unavailable topic alone, on the connections of its other partitions.
- **Fix:** a node that reaches a majority keeps a connection while it leads the last log in which that has produced or fetched.
- **Cost:** such a client looks for a leader on the smaller side of a network partition only if it picks one of those nodes by itself.
- **Test:** `TestLogWithoutAMajorityInterruptsNoConnectionThatServesAnother`.
