# frames-2: a recovery without the WAL forgets keys that a raised window has extended (open)

Found by the independent test of the storage fixes. A key was stored under a window of 5 s, the window was raised to an hour, and another
key followed. After the loss of the only WAL and `log recover`, a repeat of the first key was stored again.

## Cause

A frame holds the expiry that its key had at the append. The [extension](bug-records-2-raised-window.md) is only in a control entry and in
checkpoints, and both are in the WAL. The frames do not show when the window was raised, and so not which keys were still live.

## Rejected without an implementation

- Extending the keys of one more window at every such recovery. That revives expired keys in logs whose window never changed, so a
  permitted reuse of a key would be acknowledged and not stored.
- Keeping each key whose record's timestamp is within the present window. After a raise from 5 s to an hour, that loads an hour of keys that
  the log never held at once: 1.7 GB at 10,000 appends a second, on the node with the only copy.

An exact fix must keep the extension outside the WAL, in a new file that snapshots and archives also maintain.

## Partial fix

Since [frames-3](bug-frames-3-unchanged-window.md), stored expiries are in a time that pauses at a raise, so keys from both sides of it
keep their distance. What stays open is a newest key from between the change of the setting and the raise's control entries: its stored expiry
includes the growth, so the recovery resumes too late for the earlier keys.

## Test

`TestSalvageWithoutACheckpointKeepsAnExtendedKey` passes. `TestSalvageWithoutACheckpointKeepsAKeyAfterALateExtension` is expected to fail.

## An attempt that was not merged

A flag on keyed appends recorded the window in the replicated state, and the first key with a higher window extended the earlier keys. The tests of this bug and of
frames-3 then passed, except for keys from below cluster version 3 or from a store without its WAL. It changed a format, and there was no time for an independent test.
