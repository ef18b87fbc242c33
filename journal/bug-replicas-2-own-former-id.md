# replicas-2: a candidate waited for its own former ID

- **Found by** an independent test, replicas-2.
- **Symptom:** a healthy majority with a renewed replica and a restarted one elected no leader.
- **Cause:** a restarted voter counts only once every reachable member has answered. The former ID was a learner on the candidate's own node, where nothing answers.
- **Fix:** another member on the own node is unavailable, and is no source of a snapshot.
- **Test:** `TestCandidateWaitsForNoFormerIDOfItsOwnNode`.
