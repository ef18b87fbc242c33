# frames-3: naming the unchanged idempotency window refuses keyed appends

This describes v0.3.0. [Settings as entries](replicated-settings.md) replaced its fix, and closed what it left open.

Found by the independent test of the storage fixes, as a regression of [4de1799](bug-records-2-raised-window.md). At two thirds of a log's
key memory, an update that named its window of 40 s, or 41 s, made a quarter of the run's keyed appends get `BUSY`.

## Cause

`CommandExtendKeys` stopped all expiry for the whole new window, because neither a key nor the state knew the former one.

## Fix

- Stored expiries are in key time, which pauses for the growth of the window and then stays behind log time. Keys stay in expiry order,
  none revives, and any number of raises needs three numbers. Below cluster version 3, key time equals log time.
- The command carries the former window. The leader takes it from the appends that it has sequenced, not from the catalog, which does not
  show an unconfirmed raise. It first waits until its appends with a former window are sequenced.
- From cluster version 3 on, a leader that knows the window of all live keys flags its keyed appends until the state has recorded it.
  The window then survives restarts and snapshots, and needs no further entry.
- A forced recovery pauses key time if it would have to resume below zero.
- At cluster version 2, an unchanged window succeeds if the catalog shows that the log's settings were never changed.

Rejected without an implementation: recording the window at each append, which changes digests in a mixed cluster; and estimating a key's
creation from the marks, which are too far apart in an old log.

## What stays open

Restored keys from below cluster version 3, or from a store without its WAL, have no known window, and still get a pause of a whole one.
A shorter pause would forget them early if the update repeats a raise. The window is recorded only once a leader has no such key, so a restart
before then prolongs this. `TestUnchangedWindowExtendsNoKeyFromBeforeAnUpgrade` is expected to fail.

A failed attempt recorded the window with a command that extends nothing, a second after a log's first key. With it, the move in
`TestLeaderThatCannotSaveAFinishedMoveTrims`, whose leader's disk is full by then, never ended (14 of 14 runs; one reached term 118).
That was [another bug](bug-move-livelock-full-successor.md).

## Cost

- Without a recorded window, a key that is appended between the raise and its command gets the growth twice. `CommandShortenKeys` removes the excess, but only after a pending
  cutoff. `TestKeysFollowAnySequenceOfWindows` therefore allows that in its last step, and bounds every key by the growth at every step instead.
- At cluster version 2, an unchanged window still reports an error after any earlier change of the settings, because it may repeat a raise.
  A raise at cluster version 1 is not recorded, so its repeat at version 2 succeeds, as in v0.2.0.
- A recovery without the WAL during a pause revives keys that expired before the raise, if they are younger than the new window.

## Tests

`TestExtensionHoldsTheKeysOfOneWindow`, `TestLateExtensionCoversKeysOfMixedWindows`, `TestSalvageKeepsKeysThatWereCreatedDuringAPause`,
`TestUnchangedWindowExtendsNoKey`, `TestUnchangedWindowExtendsNoRestoredKey`, `TestUnchangedWindowExtendsNoKeyAfterARestart`,
`TestUnchangedWindowSucceedsDuringAnUpgrade`, `TestKeyWindowIsRecordedOnlyFromClusterVersion3`, `TestRaiseExtendsAnUncommittedKeyFromClusterVersion2`.

In one of seven runs of random windows and faults across an upgrade from v0.2.0, one log of 40 still had a key 10 s after its window was lowered to 3 s. Six runs
without the recorded window showed none. The cause was not confirmed. A pending cutoff takes under 8 s with either design, and a change of the leader adds to that.
