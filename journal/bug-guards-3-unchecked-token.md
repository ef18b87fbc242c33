# guards-3: a valid token gets 401 instead of 503

Found by the independent test of the guards. A node without the catalog's leader answered 38 of 60 calls with a new token with 401,
which clients do not retry.

## Cause

An unknown token causes a synchronization of the catalog. If the rate limit denied that, the outdated catalog decided.

## Fix

Calls share the next synchronization, and a token is unknown only after one that began after the call has succeeded. All three client
listeners use this code.

## Cost

Above 20 unknown tokens a second, a refusal waits up to 50 ms more. Beyond 1,024 waiting calls, an unknown token gets 503.

## Tests

`TestTokenIsNeverCalledUnknownWithoutASynchronization`.
`TestUnknownTokensCauseFewSynchronizations` required the 401 without a synchronization. It now bounds the real rate, for ten times the calls.
