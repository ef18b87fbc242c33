# consumers-1: groups that start together livelock their coordinator

- **Found by** an independent test, consumers-1. With fsyncs of 100 ms, 6 of 400 groups consumed after 90 s.
- **Cause:** each change of a group was one commit under the coordinator's lock, and its timeout included the wait for that lock. With a queue above 5 s every write timed out, which unloads all groups of the log, whose members then join again.
- **Fix:** each step on the log has its own timeout, and the changes that wait during one write share the next append. Two changes of one group still take two, so no request sees an unstored state of its group.
- **Rejected:** the timeout alone leaves heartbeats behind a queue that grows with the groups.
- **Test:** `TestGroupsThatStartTogetherShareTheirCommits`.
