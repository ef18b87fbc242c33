# Settings, seals and the upgrade as entries of the log

## Problem

Retention and the idempotency window lived in the catalog but acted in the log, so a leader with an outdated catalog could remove records
or forget keys. Each fix added a mechanism: a majority's check of the catalog before each trim, a confirmation by all replicas, a key time
that paused at a raise, a recorded window, and a scan of the store for further marks. Five bugs were left:
[frames-2](bug-frames-2-recovered-key-window.md), [frames-3](bug-frames-3-unchanged-window.md), [storage-9](bug-storage-9-lowered-retention.md), and two
in which a smaller raise was compared with an earlier, unconfirmed one, and so was neither confirmed nor applied to the live keys.

## Decisions

The rejected options were not built, unless a result is given.

| Question | Chosen | Rejected |
|---|---|---|
| Who proposes a change | Any leader whose catalog is newer than its log | The node that takes the call: a change that is recorded without a majority would never arrive |
| Order of changes | The catalog's history and the version of the change | The catalog's present version, with an entry only for other values: after A, B, A, a leader with B would overwrite the confirmed A |
| A key's time | Its creation, with a floor that each change of settings raises | No floor: a raise from 5 s to an hour would revive an hour of keys |
| Telling old keys from new | The top bit of the stored offset | The top bit of the time, which a window of 100 years uses. The offset of the upgrade entry, which a salvage lacks |
| The upgrade entry | Before the first append, in its batch. An idle log with records waits up to 10 s, and an empty one gets none | After sequencing the whole log: the first append would wait. A repeated entry is harmless instead |
| A leader's segment size | Proposed with its first append | At its election, which costs every idle log an entry while two nodes differ |
| A segment's age | The distance between two readings of the wall clock. A wrong clock only moves a seal | Log time, which needs entries in each term of an idle log |
| When to trim | At 1/64 beyond a limit, or a minute beyond an age | Each second: 10,000 entries and reads per second for 10,000 active logs |
| Retention at cluster version 3 | An upgraded leader trims nothing, and a change is refused | Keeping the check of the catalog for the minutes of an upgrade |

The node's cluster version can be ahead of the settings that its replicas have. The upgrade entry therefore waits for settings from a catalog of version 4,
which has every change that v0.3.0 confirmed.

## Keys from before the upgrade entry

They store an expiry. The upgrade entry subtracts the recorded window, or else the present one, and caps the result at its own time. A key thus keeps its
expiry, and follows later changes. While a shortening is pending, the expiries are out of order, so all live keys count as new.

A salvage that has lost that entry takes the next key's creation as that of the last old one. On v0.3.0, a raise could leave a step between two stored
expiries, with its extension only in the WAL. The earlier keys therefore gain each step of over a second. Giving all of them a new window would
double the keys of a busy log, which is frames-3; a busy log has no other steps.

## What failed

- **A carry-over counted as an update.** The first design took each change after a recovery of the catalog as the operator's. A node that had missed the last
  of two raises carried over the first, became the log's leader, and trimmed by it (4 of 4 runs of `TestRecoveredCatalogLowersARetentionOnlyByAnUpdate`).
  The catalog now records the history of a log's last update, and other settings can only raise the log's.
- **A search outlived its term.** Log time loses the end of a term, so a trim by the former term's search was early in log time, although not in real time
  (one of 3,000 simulated seeds). The planner now checks each result against the log's own state.
- **A timer for the last 1/64 of a size** kept idle logs busy for a minute. The simulator's check of quiescence found it. That rest now waits for further appends.
- **Deleting the catalog's carry-over** was planned, and is wrong. If the log is recovered together with the catalog, the former majority's raise is in a
  history of the log that is archived. The carry-over also keeps `weir log describe` in step with the log.

## Found by an independent test

- **A partial update applied a recovered catalog's other limits.** The catalog had a minute and the log an hour, and an update of the window removed
  every record without a confirmation. A revision now has the set of limits that no update has named since the recovery, and those only rise. Asking the
  leader for its values instead would race with the former majority's updates. An update of such a limit is checked for a loss as if the log had none.
- **A confirmed raise missed the keys that an upgraded leader had stored at version 3.** It no longer recorded their window, so the upgrade entry took
  the raised one for theirs. On real processes, 2 of 12 combinations of leaders stored a key again, and none after the fix. The leader records the window
  again. Without a record, the entry bounds it by the newest expiry less the time of the last append. Counting all keys as new would bring back frames-3.
  That bound misses a raise through a node of v0.3.0 that a later key has followed, if the log's first key came before its leader's first commit.
  The changelog therefore advises against such changes.
- **A dead node of v0.3.0 filled the disks in silence.** A log with a retention of 5 MB reached 360 MB and stopped, and the status named only the version. Enforcing
  the retention needs the deleted check of the catalog, so the status reports `retention` instead. A warning on every upgrade would stop scripts that wait for `healthy`.
  With full disks, an empty replacement raised the version within 2 s. Appends resumed after 5.3 s in one run, and not within 60 s in the other, where only
  the follower was full. It had no credit for an uncommitted append, behind which the upgrade entry and the replacement waited. That needs no
  upgrade, and is [fixed](loans.md#a-full-follower).

Three runs on real processes changed the age and the window 479 times under kills, freezes and blocked ports, two of them across a rolling upgrade. None of
9,136 repeated keys and 4,758 reads showed an early expiry, whereas a check for limits of 1.5 times the size reported over 500 in each run. After a failover, 3,000 logs with
an age of 40 s were all seen trimmed between 40 and 57 s. A lowered size took effect with full disks, and with apply stopped.
Ten logs of one replica lost their WAL within one window of the upgrade, with a raise or a lowering before or after it, and kept all their keys.

## Cost

Builds of ffa0747 and of this design alternated on one core of a heavily loaded machine.

| Benchmark | ffa0747 | Now |
|---|---|---|
| `BenchmarkSequence` without a key, 25 runs: best, median, worst | 52, 58, 101 ns | 54, 59, 102 ns |
| The same with a key, 5 runs | 1,381 to 1,891 ns | 1,412 to 1,762 ns |
| `BenchmarkAppendPath`, 2,000 logs at 40,000/s, 5 runs | 6.5 to 10.4 µs | 7.2 to 11.1 µs |
| Its messages and flushes per append | 4.017 and 7.755 | The same |

The records from before the upgrade entry are still trimmed at marks, and a lowered size no longer adds any. If every node that knew an update is lost
with the catalog, the log keeps the higher limits while the catalog shows the lower ones, until an update names them.
`weir log describe` therefore raises each inherited limit to the one that the leader, or else the newest replica, reports. It takes no other limit from a
replica, which may lag behind a confirmed update. `weir log list` and Kafka's DescribeConfigs do the same, and ask only the replicas of logs with inherited limits.
Without a reachable replica they show the catalog's value (inherited-limits in the known issues): an error would hide every other log of a listing during an outage.

## Tests

`TestVersion3EntriesKeepTheirResults` compares 50,000 random entries with a hash that ffa0747 computed. `test/sim` changes settings, delivers them late, and
raises the cluster version. Of 1,000 seeds, the lowest to detect each mutation was:

| Mutation | Seed |
|---|---|
| Upgrade entry before the cluster version | 3 |
| Outdated settings replace newer ones | 14 |
| Trim by a search with outdated settings | 116 |
| Forced recovery continues the history | 15 |
