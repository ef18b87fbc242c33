# journal-25: a cut-off node accepts a revoked token, and deleted records stay in reused files (open)

Recorded in [revocation-and-input.md](revocation-and-input.md) and [speed-review.md](speed-review.md). Both are now reproduced by tests
that are expected to fail.

## The revoked token

A node that reaches no majority of the catalog cannot tell two cases apart: that majority is down, or it runs behind a partition and has
revoked a token. Existing logs are promised to serve in the first case, without a time limit. Any time limit for the second case would
therefore stop every secured log in the first. No fix keeps both promises. `weir token revoke` fails and names such nodes, so that the
operator can stop them. Test: `TestCutOffNodeRefusesARevokedToken`.

## The reused file

The file of a trimmed segment becomes another log's next segment. Its old records stay beyond the new end until they are overwritten or
that segment is removed. No request returns them, but a copy of the data directory has them. A fix would truncate such a file once it is
sealed or idle, also after a restart. That changes the store's write path, and was not tried. Test: `TestReusedFileKeepsNoRecordOfADeletedLog`.
