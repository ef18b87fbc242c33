# publishers-1, publishers-2: successes through the entry node hid a wrong route

**Found by** two independent tests, publishers-1 and publishers-2.

**Symptom.** A fast publisher with an entry node missed 68 to 95% of its appends, for as long as it ran: after a partition had isolated an entry node that led the log, and after a move of all replicas.

**Cause.** Each round bypassed the entry node, failed at the presumed leader, and passed one append through the entry node. Two things kept the route wrong. A failure on an entry session never
reached it, although that session also serves as the direct one. And a lookup needed two failed rounds in a row, a count that each success reset.

**Fix.** `route.updateLeader` applies the failures and hints of both paths. If the presumed leader fails without naming another, the route presumes the next replica, asks for a lookup, and keeps the log's
appends with the entry node for 1 s. A client that is too slow to bypass its entry node makes no lookup, so the loss of a zone costs thousands of publishers nothing more.

**Rejected.** Bypassing only to a leader that a lookup has named: a node without a replica names none, so most logs of a large cluster would have stayed on the entry path.

**Cost.** After such a failure, a fast publisher's appends take the extra hop for 1 s.

**Tests.** `TestFastPublisherLeavesAnIsolatedLeader` and `TestFastPublisherFollowsAMoveOfAllReplicas`, on both paths. Without the fix, the first failed 6 of 7 runs and the second 5 of 5.

**Also fixed.** A direct session that connected just after the standby on the same node stayed beside it. `TestModeratePublisherConnectsDirectlyOnlyAmongFew` had once counted 4 connections instead of 3, and
this race is the cause that the code suggests. `publishSession` now yields to a timely entry session.
