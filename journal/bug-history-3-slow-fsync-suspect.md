# history-3: a power loss during a slow fsync makes a directory suspect

Found by the independent history check. With fsyncs of 1.1 s, a live majority elected no leader after a power loss.

## Cause

Modification times over 500 ms after the last recorded write counted as another program's. Nothing kept the WAL's own writes
within that bound.

## Fix

Before a late write, the WAL advances the modification time of `wal/activity`. That is metadata, like the times that it explains,
so a journalling file system keeps it whenever it keeps them.

Not built: syncing the end marker first leaves the same window during that sync.

## Cost

One `ftruncate` before a write that follows 250 ms without a durable frame. The node still does not log which evidence made it
suspect.

## Tests

`TestPowerLossAmongSlowFsyncsIsNoRestore`. It fails on 73651c4. The original script holds, with and without its trigger (one run
each).
