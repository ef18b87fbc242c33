# An oversized append got `ErrTimeout`

- **Found by** the review of weakened tests: `TestInvalidAppendsDoNotAffectOthers` had failed in CI, and was moved into virtual time.
- **Cause:** after a lost response, a refusal proves nothing about the earlier attempt, because nodes can have different limits. Callers
  then repeated an append that could never succeed.
- **Fix:** an append stream names its node's limit, and the client does not send what that node would refuse. It also checks
  `NullValue` and the number of elements itself. The test runs in real time again.
- **Also:** `WithAppendTimeout(math.MaxInt64)` overflowed, and failed every append.
- **Tests:** `TestInvalidAppendIsRefusedAlthoughAResultIsLost`, `TestLongestAppendTimeoutDoesNotOverflow`.
