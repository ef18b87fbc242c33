# retries-1: a leader that had just started stored a delayed keyed append again

- **Found by** the independent test of 4d941d1, in 4 of 4 runs. v0.2.0 has it too.
- **Symptom:** a unary keyed append was delayed across its key's expiry and a raise of the window. It was stored again if it was forwarded to a leader in that node's first second.
- **Cause:** the leader's clock has no reading before its start, so the forwarder sends the lowest one. The leader took its own uptime for the append's age.
- **Fix:** the lowest reading means any earlier time, so the key may have expired and the append is refused.
- **Cost:** a forwarded keyed append with a send time from before the leader's start is refused, and its sender must repeat it.
- **Test:** `TestDelayedKeyedAppendIsRefusedByALeaderThatHasJustStarted`.
