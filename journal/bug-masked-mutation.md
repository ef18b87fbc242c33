# masked-mutation: the seeds missed the mutation "late append is proposed" (fixed)

- **Found by** CI: `test/virtual/seeded/mutate.sh` passed 250 seeds with the server's check of send times reverted.
- **Cause:** since 4d941d1 the leader checks the send time of a keyed append too, so the mutated cluster stored nothing twice. The product had no fault.
- **Fix:** the mutation removes the send time before both checks. Seed 2 then reports a duplicate.
- **Test:** the former mutation, which reverts only the server's check, fails `TestForwardedAppendIsNotProposedAfterItsDeadline`.
- **Cost:** none.
