# rest-window: the start of a snapshot delayed a busy disk's commits by over 40 ms

Found by `TestSnapshotSourceKeepsTheCommitsOfBusyDiskShort`, which failed with 41 ms in 6 of 240 runs under the race detector.

## Cause

The long commit came 120 ms after the source had started, while the window was still falling. The controller limited an unused window to
`restWindowBytes` before it applied the growth factor, so a new consumer started with a quarter more than intended.

## Fix

The limit also applies after the growth. In 400 runs none failed: 385 had a longest commit of 36 ms, and two of 39 ms, so the margin is small.

## Cost

A new consumer needs one more control interval of 20 ms to reach its rate.

## Test

`TestUnusedWindowStaysAtRestWindowBytes`.
