# scale-1: two full followers stopped a log for good

- **Found by** an independent test, scale-1.
- **Symptom:** both followers filled while an append was on its way. No setting, upload mark or trim committed behind it.
- **Cause:** the leader ended its term only for a follower without which the others were no quorum, and counted the other full follower among those. It also looked only at the last entry, so an append behind the control entry hid that.
- **Fix:** it ends the term if any control entry is uncommitted, and the voters that can acknowledge are no quorum.
- **Test:** `TestSettingsCommitBehindAnAppendThatBothFullFollowersRefuse`.
