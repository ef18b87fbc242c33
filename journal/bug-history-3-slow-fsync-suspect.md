# history-3: a power loss during a slow fsync makes a directory suspect

Found by the independent history check. With fsyncs of 1.1 s, a live majority elected no leader after a power loss.

## Cause

If both the last segment and the end marker were modified over 500 ms after the last recorded write, another program is taken to
have overwritten them. Nothing kept the WAL's own writes within that bound: after a slow fsync it wrote the marker and the next
frame, and a power loss could keep both modification times without the data.

## Fix

The WAL keeps the bound itself. If the marker's last write is late and unsynced, it is synced before the next frame is written, so
at most one of the two files has a late write that is not recorded. The detection of restores is unchanged.

Tried first in e55e041, and undone: before a late write, the WAL advanced the modification time of a third file, which then counted
as a recorded write. A restore of only the segments and the end marker within 500 ms of a crash went unnoticed, however old the
copy, and `TestRestoreOfOnlyTheWALWithoutTimesLosesNoAcknowledgedAppend` lost appends.

Not covered: `weir fault power-loss` undoes writes by writing, which sets the times of both files. So it can still cause suspicion
during the first fsync that takes over 500 ms, which a real power loss cannot.

## Cost

A group commit that follows one of over 500 ms takes a second fsync. On a disk that is always that slow, the latency doubles.

## Tests

`TestPowerLossAmongSlowFsyncsIsNoRestore` cuts the power before every operation.
