# limits-1: a returning zone costs more appends than a lost one (open)

- **Found by** an independent test, limits-1. Twelve one-core nodes had 20,000 logs, 3,000 publishers, keys and a backup. A zone was down for 40 s. At 48,000 appends/s, 1 append missed meanwhile, and 31,729 after its return. At 36,000/s none did.
- **Measured:** 12,900 hand-overs and 7,000 elections in the next 40 s, against fewer than 200 hand-overs during the loss. A returning node spent 19% of its CPU time on scanning segments for keys, and 12% on reading its WAL.
- **Cause, inferred:** recoveries take the CPU time of appends. The queues look like a slow node, whose leaders then overload the next one.
- **Related, one run:** three nodes on one disk had 40,000 active keyed logs. 400 s after an absence of 40 s, 11,000 replicas of that node were still recovering, and appends missed. Nine of ten installs ended no recovery.
- **Test:** none. Recoveries take no CPU time in virtual time, and the case needs about 32 cores.
