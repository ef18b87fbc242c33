# incidents-3: one dead address of the endpoint stopped the backup for 140 s

- **Found by** an independent test, incidents-3. The first of two addresses dropped packets.
- **Cause:** `net/http` detaches a dial from its request, so it had no deadline to divide among the addresses.
- **Fix:** a dial has 10 s. A request without progress also closes the idle connections, each of which would cost another timeout.
- **Left:** while the first of two addresses is dead, each new connection takes 5 s.
- **Test:** `TestDeadAddressCostsOneAttempt`.
