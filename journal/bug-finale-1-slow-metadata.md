# finale-1: the confirmation of a silent leader stalled producers (fixed)

- **Found by** the independent test of the fix of [roster-3](bug-roster-3-stale-coordinator.md), which caused it. With one node dead and a leader's gRPC packets dropped,
  Metadata took 500 ms. librdkafka with the documented timeout of 400 ms then got no acknowledgement for over 2 s in 5 of 10 runs.
- **Cause:** the confirmation of a known leader waited as long as the search for an unknown one, and Metadata runs two lookups.
- **Fix:** a lookup that only confirms waits 25 ms. The longest gap was then 0.45 s in 5 runs.
- **Cost:** roster-3 remained at longer round trips, until its second fix.
- **Test:** `TestMetadataBesideADeadNodeWaitsOnlyBrieflyForASilentLeader`.
