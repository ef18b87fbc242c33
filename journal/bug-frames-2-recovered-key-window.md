# frames-2: a recovery without the WAL forgets keys that a raised window has extended

This describes v0.3.0. [Settings as entries](replicated-settings.md) replaced its fix, and closed what it left open.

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

An exact fix for all keys must keep the extension outside the WAL, in a new file that snapshots and archives also maintain.

## Partial fix

Since [frames-3](bug-frames-3-unchanged-window.md), stored expiries are in a time that pauses at a raise, so keys from both sides of it
keep their distance. That left a newest key from between the change of the setting and the raise's control entries: its stored expiry
included the growth, so the recovery resumed too late for the earlier keys.

The state now records the window, and the first key with a higher one extends the earlier keys in its own entry. No key gets the growth twice,
whichever leader appends it.

## What stays open

The window is not recorded while keys from below cluster version 3, or from before such a recovery, are live. An append cannot then tell the growth.
After a raise below version 3, the stored expiries already differ by it.

## Cost

A flag of payload version 3, and a log with keys now has state version 3. Neither is written below cluster version 3.

## Tests

`TestSalvageWithoutACheckpointKeepsAnExtendedKey`, `TestSalvageWithoutACheckpointKeepsAKeyAfterALateExtension` and
`TestSalvageKeepsKeysAfterAnySequenceOfWindows` pass.
`TestSalvageWithoutACheckpointKeepsAnExtendedKeyFromBeforeAnUpgrade` is expected to fail.
