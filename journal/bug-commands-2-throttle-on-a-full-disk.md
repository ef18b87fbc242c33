# commands-2: a recovery on a full disk kept throttling the writers

**Found by** the independent test of commands.

**Symptom.** With `--throttle-writers` and a link of 3 MB/s, a log accepted 220 of 400 appends/s for as long as the recovering follower's disk was full.

**Cause.** The node's transfer rate counted received chunks, including those that the store refused and the node pulled again.

**Fix.** It counts imported chunks. That alone would let the smoothed rate decay by 30% per second, and the writers' limit with it,
so a refused chunk after a second without an import also resets the rate.

**Cost.** A transfer that hangs without an error still lifts the limit only when the smoothed rate is below 64 KiB/s.

**Test.** `TestRecoveryOnAFullDiskThrottlesNoWriter`.
