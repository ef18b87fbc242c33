# saturated-election: no leader while a fetch saturates a needed voter's link (open)

- **Found by** the test of [replicas-7](bug-replicas-7-loss-during-decommissioning.md), in virtual time.
- **Symptom:** the leader dies while one of the two remaining voters fetches history over a link of 84 KB/s, with round trips of about 220 ms. In 6 of 10 runs an append took over 5 s.
  In four of them the log had no leader for 55 to 75 s, about as long as the fetch lasted.
- **Cause:** not traced. The voters were the intended ones. With the limit removed at the loss, 14 of 14 runs resumed within 5 s, and so did 20 of 20 at 420 KB/s.
- **Test:** `TestMajorityElectsALeaderWhileAFetchSaturatesAVotersLink`, an expected failure.
