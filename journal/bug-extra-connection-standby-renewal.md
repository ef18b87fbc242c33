# extra-connection: a test counted connections during a renewal of the standby

- **Found by** one failure of `TestFastPublisherKeepsOneConnectionToEachNode`, which then passed 380 repeats.
- **Cause:** the test, not the client. It sampled the number of open connections once, at its end. One review in 16 replaces the standby
  session, as designed. The client then has a fourth connection during the handshake, and only two until its next read from the former standby's node.
  A sample after each of the 1,000 appends of 40 runs found 2 connections ten times and 4 once, for at most 60 ms. So about one run in 3,600 failed.
  The output of the original failure is lost, so this is the only cause that was seen, and not proof that it was that one.
- **Fix:** the workload is unchanged. The test samples after every append, and requires three connections in each 200 ms of its 20 s.
- **Test:** it fails if `adoptEntrySession` keeps the direct session, and passed 30 of 30 runs otherwise.
