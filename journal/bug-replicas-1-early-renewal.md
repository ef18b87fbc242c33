# replicas-1: a damaged replica was deleted while another voter lacked its records

- **Found by** an independent test, replicas-1.
- **Symptom:** n2 missed 80 records. n3 restarted with one damaged byte, was renewed, and deleted them. The loss of n1's disk then lost all 80.
- **Cause:** the controller examined only the voters that were caught up, so one that was paused, silent or behind did not count. The renewal of a suspect learner used the same test.
  "Has the history" also held for a voter that had reported so early in the term, and "caught up" allowed a lag of 4 MiB.
- **Fix:** a leader reports each member's lag in entries. A renewal needs every voter to have the history, the first entry of the term, and all that the replica has acknowledged in it.
  Other damaged or suspect voters are excepted, because two of five would wait for each other. A caught-up majority must have the records in any case.
- **Tests:** `TestDamagedReplicaKeepsItsRecordsWhileAVoterLacksThem`, `TestRenewalWaitsForEveryVoter`. The seeded action `damage-recent-record` failed 4 of 8 seeds without the rule.
- **Cost:** in a log of five, a damaged replica stays stopped until an absent voter returns or has been replaced.
- **Not chosen:** a renewal as a removal and an addition, which the log's own release would guard. It passes through an even number of voters, and changes what every move assumes.
