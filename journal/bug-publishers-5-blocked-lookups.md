# publishers-5: unknown names blocked the lookups of existing logs

**Found by** an independent test, publishers-5.

**Symptom.** Without the catalog's majority, a client that also appended to absent logs never got the route of an existing one.

**Cause.** The client had one `GetRoutes` call at a time, for all names. A node waits 1 s for the catalog if it does not know one of them, and the client gave up after 1 s.

**Fix.** The client has two queues. The first sends the header `weir-local-routes`, with which a node answers at once. Only the names that the node does not know go on to the second, whose calls wait for the catalog.

**Rejected.** A longer timeout leaves each lookup behind up to two waits of 1 s, which is an append's whole timeout. Answering every mixed request at once would take `NOT_FOUND` from other clients.

**Cost.** A name that the node does not know takes a second round trip. A node of v0.4.0 ignores the header, and keeps the fault.

**Test.** `TestUnknownNamesDelayNoLookupWithoutTheCatalogsMajority`, on both paths.
