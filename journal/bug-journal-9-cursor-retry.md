# journal-9: a retried cursor update takes effect twice

- **Found by** the design in [late-requests.md](late-requests.md), and reproduced by dropping the first response.
- **Cause:** a retry fetched a new fencing token, and overwrote what another client had stored since the first attempt.
- **Fix:** an update carries a producer, and the log returns the first result for a repeat (payload version 3). The refusal of a
  token supplies the begin index, so this takes no further round trip in steady use.
- **Rejected:** failing after an unknown outcome, which would fail consumers at each failover. Comparing the cursor's value, which
  misses a writer that restores the earlier one.
- **Cost:** 200 bytes per log for each concurrent update of a client, until it has been idle for 10 minutes. A log without memory for
  producers answers a client's first update with `busy`, which it retries. Below cluster version 3 the bug remains.
- **Test:** `TestRetriedCursorUpdateTakesEffectOnce`. The sequence also stops the Go client's late updates, so the seeded mutation of
  the fencing token now reverts both. `TestFencingTokenEndsWithTheNextUpdateOrTerm` covers the token alone.
