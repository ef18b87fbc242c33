# consumers-4: a frozen coordinator stalls a librdkafka group for a session timeout (partly open)

- **Found by** an independent test, consumers-4. After a freeze of their coordinator, two members lost their assignments, and then read nothing for 55 s, or for 19 s with a session of 15 s.
- **Cause:** librdkafka waits on the frozen connection until its session has ended, and joins as a new member. The new coordinator loaded its groups only at that request, and gave the former members a whole new session.
- **Fix:** a node loads a group log within a second of becoming its leader. The script's pause fell to 3.1 s.
- **Open:** the rebalance itself. The client decides it without a request to any running node, and drops its member ID. So no test of a node could pass after a fix, and there is no expected failure.
- **Cost:** a member has one session timeout from the election to find the new coordinator, also if no other group has sent a request.
- **Test:** `TestSessionEndsAtANewCoordinatorThatHasHadNoRequest`.
