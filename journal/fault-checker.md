# Checking client histories

## Problem

A full-size run records 12 to 35 million appends. The check has to cover all of them, and it has to be independent of `weir bench --verify`, which is part of the product.

## Options

| Option | Result |
|---|---|
| porcupine | Not built. It searches for a linearization, but a log states its own: the order of its offsets. |
| Direct check against the final contents | Chosen. Linear time. Reading back and checking 1.2 million appends on 2,000 logs takes about 3 s. |
| `internal/bench` as the load | Rejected. It keeps no start and end times, which the checks of real-time order and stale reads need. |

A value is a function of its append's ID, so the history holds no payloads, and a reader can compare every byte.

## Can it fail?

Besides the checker's unit tests, the small scenarios ran against nodes with one rule broken.

| Change to the node | Scenario | Result |
|---|---|---|
| A read does not wait for a quorum (`replica/read.go`) | `hung-and-isolated` | 3 of 3 runs failed, with 65 to 141 stale reads |
| The sequencer ignores producers | `lost-reply` | 1 of 1 failed |
| The same | `sigkill` | 2 of 3 failed, with 1 or 2 duplicates |
| The same | `sigstop` | 0 of 3 failed. At 1,000 appends/s a stop seldom falls between a commit and its reply. |
| The WAL skips its fsync | `power-loss-all` | 3 of 3 failed, but before the history check: the cluster never became ready again |

## What it found

**No shared reserve with a small memory limit.** `full-window-at-failover` failed in 3 of 8 runs: after the failover some logs never committed. With `--memory-limit 128MiB`, a replica's entry limit exceeds half of the node's, and the reserve slots then took the whole reserve. A follower with unapplied entries may not take a slot, so it had no room for the new leader's suffix. The slots now take at most three quarters of the reserve, and 8 of 8 runs passed.

## Mistakes in the tests

- `s2` first reported 4% more bytes received than needed. It compared them with `applied_bytes`, which leaves out the frame headers. It now uses the size of the receiver's segments and indexes.
- `s2-throttle` first judged progress by the reported lag, which falls only when a round of the transfer is installed. It now uses committed bytes minus received bytes.
- Idle CPU first included one metrics scrape per second. It then still read 4%, because the period included the first checkpoint of each new log; later 5 s periods read 1.4 to 2.4% on a busy machine. The monitor now pauses, and the scenario reports the first 15 s separately.
- Stopping apply does not keep a follower behind, because snapshots bypass apply. A scenario that needs a lagging follower also limits its disk.
