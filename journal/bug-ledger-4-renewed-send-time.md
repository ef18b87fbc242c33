# ledger-4: a forwarder's retries renewed the send time of a keyed append (fixed)

- **Found by** the independent test of the fix of [delayed keyed appends](bug-delayed-key-raised-window.md), in 4 of 4 runs on real processes. A unary append
  with `send_time` was delayed across a raise of the window, and reached a forwarding node while the leader was paused. It was stored twice.
- **Cause:** the forwarder measured the delay once, and subtracted it from the leader's time at each attempt. The stated send time thus advanced with the retries.
- **Fix:** each attempt states the append's present age. Such an append never uses the forwarder's stream, which stamps its own send time.
- **Cost:** the time of the retries also counts twice against the timeout of a keyed append with `send_time`. Of about 15,600 such appends under pauses,
  301 timed out instead of 179, in one run each.
- **Test:** `TestRetriesOfAForwarderKeepTheSendTimeOfAKeyedAppend`.
