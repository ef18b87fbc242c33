# A large append is sent again while it is still being transmitted

- **Found by** a lead of the independent test of the clients. At 4 Mbit/s, up to 3 of 8 appends of 950 KB timed out after 10 s; the link needs 2 s.
- **Cause:** an attempt was repeated after 1 s without a result, and each copy queued behind the last.
- **Fix:** that time does not count while the node responds, is not overloaded, and has not received a probe that was sent 500 ms before.
- **Remaining cost:** a client's first append to a log is sent twice, because it registers the producer.
- **Test:** `TestLargeAppendIsSentOnceOnASlowLink`.
