# history-4: a new reader of an existing log gets `ErrNotFound`

- **Found by** the independent check of histories: with one node cut off while a log was recreated, 10 of 30 readers failed for good.
- **Cause:** `NewReader` discarded the route, which then accepted the old ID from that node. The reader kept the ID before any leader
  had served it. By reading, such an ID also gave the log's producer a new ID, which does not fence its timed-out appends.
- **Fix:** only the leader's answer binds a reader. Until then, and in reads and lookups, `NOT_FOUND` repeats the lookup. A route
  accepts a lower ID only after its log was reported gone. `GetRoutes` no longer skips its synchronization when only the first
  unknown name has arrived meanwhile.
- **Tests:** `TestNewReaderIgnoresTheRouteOfAnOutdatedNode`, `TestRouteAcceptsALowerLogIDOnlyAfterItsLogIsGone`.
