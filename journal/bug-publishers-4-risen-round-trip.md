# publishers-4: no timely failover after the round trip between zones has risen (open)

- **Found by** an independent test, publishers-4. Every round trip rose to 300 ms on running nodes, and the status stayed `healthy`. Of nine failovers, two took 9.5 and 13 s, and seven had not ended after 14 to 20 s. At 150 ms, three were in time.
- **Cause, suspected:** the detector takes the lowest round trip since the start as the distance. The election timeouts then stay below one round trip, and the votes split.
- **Fix to try:** derive those timeouts from a recent minimum. The verdict on a slow node needs the old one.
- **Expected failure:** `TestLogsResumeInTimeAfterTheRoundTripHasRisen`.
