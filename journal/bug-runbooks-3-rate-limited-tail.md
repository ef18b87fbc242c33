# runbooks-3: a rate limit ends a gRPC Tail at a follower (open)

- **Found by** an independent test, runbooks-3. With a limit of 10 calls a second, a stream at a follower ended with `RESOURCE_EXHAUSTED` after 6 records. At the leader it stayed open.
- **Cause:** the follower relays each page as a Read and a Tail, and the leader charges both to the token.
- **Fix to try:** charge only the first call of a relayed tail.
- **Expected failure:** `TestRateLimitEndsNoTailAtAFollower`.
