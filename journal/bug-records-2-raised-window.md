# records-2: a raised idempotency window does not extend the live keys

Found by the independent check of clients' histories. A key was stored under a window of 5 s, the window was raised to an hour, and
a repeat 8 s later was stored again. No fault was needed.

## Cause

A key's expiry is fixed at its append, and stored with its record. A lowered window had `CommandShortenKeys`; a raised one had nothing.

## Fix

`CommandExtendKeys` stops the clock with which stored expiries are compared, for one new window. Every key that was live stays live,
none revives, the keys stay in expiry order, and no stored key changes. Retention, restarts and snapshots all ask `IsKeyLive`, so they
follow. The command also postpones a pending cutoff, and a later `CommandShortenKeys` ends it. Three varints at the end of state
version 3 hold it.

A leader proposes it when its window rises. A leader that started after the raise cannot know of it, so `ConfirmSettings` requests it too, and
the update succeeds only after its commit. The state records the window that all keys have, so that repeated updates do not keep keys forever.

Rejected without an implementation: extending whenever the state has no recorded window. It needs no call, but would double the key
memory of every log once after the upgrade.

## Cost

The first cost below refused appends, and [frames-3](bug-frames-3-unchanged-window.md) replaced the length of the pause.

- A key does not record its creation, so it outlives the new window by its age at the raise. The log briefly holds the keys of both
  windows. The first update that names an unchanged window counts as a raise.
- v0.2.0 cannot execute the command. Below cluster version 3, an upgraded node reports an error for a raise, which then applies only
  to later keys. A node of v0.2.0 still reports success.
- A forced recovery from a store without a checkpoint since the raise has only the stored expiries.

## Tests

`TestRaisedWindowExtendsLiveKeys`, `TestRepeatedRaiseExtendsKeysAfterAnUpgrade`, `TestKeysFollowAnySequenceOfWindows`,
`TestLoweredWindowEndsAnExtension`, `TestSalvagedStateKeepsAnExtension`.
