# Revoked tokens, and input that was silently ignored

## Revocation

v0.1.0 checked a token once, when a call's headers arrived. It then acted in unary calls whose request came later, on a
node that was down during the revocation, and in calls that waited for a leader. An HTTP body sent late was a wrong guess:
the gateway authenticates again after reading it.

The token is now checked after each wait, and a catalog change checks it against the version that the change follows.

| Option for a node with an old catalog | Verdict |
|---|---|
| Accept tokens only under a lease from the catalog's leader | Rejected: the loss of the catalog's majority would stop every log of a secured cluster. |
| Fetch the newest reachable copy after a start and before each administrative change | Chosen. The revocation names the nodes that have not confirmed it. |

A revoked append stream ended with `UNAUTHENTICATED`, which means "not stored", while appends were pending. Dropping the
error's detail would not have helped clients that read the gRPC code, so the stream now sends the pending results first.

## The cursor right

A migration step at the rise of the cluster version would have missed tokens that old nodes create meanwhile. Decoding
format 1 adds a cursor grant for each read grant instead. At cluster version 1, a token with `read` alone is refused,
because old nodes would let it move cursors.

## Input

Beyond the reported query parameter, these gave a plausible answer: a query on a POST (`?expectedOffset=7` appended
unconditionally), a body on a GET, a `log` in the body that contradicts the path, a PUT without a body (the cursor went to
0), an `Idempotency-Key` header, an empty `--idempotency-key` or `--cursor`, and the sizes `0.5` (no limit) and `1.000`.
Repeated parameters and unknown or repeated JSON fields were refused already.

Zones are compared without case but stored as written: a v0.1.0 node repeats its join for as long as the catalog differs from
its setting. In an upgraded cluster with zones `a`, `A`, `b` and `c`, the 20 of 40 logs with two replicas in one zone
were spread within about 10 s.

Windows and retention ages are capped at 100 years where they are used, not refused, because stored catalogs may hold
larger ones. A stored header key that is not UTF-8 is served with U+FFFD, as HTTP did before; its bytes on disk stay.
