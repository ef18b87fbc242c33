# commands-4: `weir bench` needed the catalog's leader with some flags

**Found by** the independent test of commands.

**Symptom.** `--protocol http` and `--group-by-nodes` failed for an existing, available log.

**Cause.** They call `ListNodes` and `ListLogs`, which now fail instead of answering from an unconfirmed catalog.

**Fix.** The first falls back to the reachable nodes of `GetStatus`. The second describes each log that the listing did not cover.

**Cost.** Without the catalog's leader, the load starts several seconds later.

**Tests.** `TestBenchFindsHTTPAddressesWithoutTheCatalog`, `TestLogsAreGroupedByNodesWithoutAListing`.
