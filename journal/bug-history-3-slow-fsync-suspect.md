# history-3: a power loss during a slow fsync makes a directory suspect

Found by the independent history check. With fsyncs of 1.1 s, a live majority elected no leader after a power loss. The bug is
open.

## Cause

Modification times over 500 ms after the last recorded write count as another program's. Nothing keeps the WAL's own writes within
that bound.

## Fix

Tried in e55e041, and undone: before a late write, the WAL advanced the modification time of a third file, which then counted as a
recorded write. The original script held. But a restore of only the segments and the end marker within 500 ms of a crash went
unnoticed, however old the copy, and `TestRestoreOfOnlyTheWALWithoutTimesLosesNoAcknowledgedAppend` lost appends. A stall is
better than that.

Not built: syncing the end marker before a late write, which leaves a smaller window during that sync.

## Cost

None yet.

## Tests

`TestPowerLossAmongSlowFsyncsIsNoRestore`, an expected failure.
