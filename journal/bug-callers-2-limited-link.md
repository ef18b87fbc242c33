# callers-2: a client stays on a limited link after the other paths have recovered

- **Found by** the independent test of the fix of [clients-1](bug-clients-1-slow-link.md): every append timed out for 8 to 12 s.
- **Cause:** a late direct session renewed `slowDownlinkExpiry`, so one slow link kept "all paths are slow" true, which prevents trials.
- **Fix:** only a late relayed session sets it, and a return to the direct path clears it.
- **Cost:** if all paths are slow, each return to the direct path allows one more change, which discards the responses under way.
- **Test:** `TestClientLeavesASlowLinkOnceTheOtherPathsHaveRecovered`.
