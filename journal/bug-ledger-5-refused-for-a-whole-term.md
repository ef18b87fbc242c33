# ledger-5: a keyed append waited until its deadline at a new leader (fixed)

- **Found by** the independent test of the fix of [delayed keyed appends](bug-delayed-key-raised-window.md), which caused it, in 3 of 3 runs on real processes.
  A punctual unary append with `send_time` waited for 15.6 s after its forwarder had won an election of over 1 s. Other appends to that node succeeded.
- **Cause:** a leader answers `BUSY` to a keyed append that is over 1 s old and precedes its term. After an unanswered attempt, the forwarder repeats every `BUSY`.
- **Fix:** from that age on, it ends the call with `TIMEOUT`, because the outcome of the first attempt is unknown.
- **Cost:** the caller must repeat the append with a new `send_time`. v0.2.0 acknowledged it.
- **Test:** `TestKeyedAppendFromBeforeALongElectionEndsWithThatElection`.
