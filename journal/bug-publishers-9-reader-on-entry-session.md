# publishers-9: a reader needed 3 s to bypass a cut link to its entry node

**Found by** an independent test, publishers-9.

**Symptom.** The reader's entry node led the log, and the link between them was cut. The next record arrived after 3.0 s, against 0.2 s without an entry node.

**Cause.** A late entry session moved its appends to the standby, and did nothing for its calls, which need that node. They waited for the end of the session, after 3 s of silence.

**Fix.** A late entry session with a waiting call starts a trial of a tunnel, as a direct one does, and is retired once the node has a timely session. One that is late because of its own download stays.

**Result.** In virtual time 0.75 s instead of 3.2 s: the session is late after 0.6 s, and the standby's connection, the tunnel and the new stream take the rest.

**Not changed.** An entry session gets no leader notices. If its node is frozen, and the standby becomes the leader, a reader can still wait for the 3 s (frozen-entry-reader). That is read from the code: in virtual time, 24 readers of a frozen entry node that led their log waited at most 0.6 s.

**Test.** `TestReaderBypassesACutLinkToTheLeader`, on both paths.
