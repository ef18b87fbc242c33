# Progress, restores and retention in the seeded runs

## Problem

[The seeded runs](whole-cluster-tests.md) passed while testers found stalls under a hung disk and losses in restores. They required
progress only after every fault had healed, and a restore only had to keep the records from before its first copy.
Seeds 301 to 3,300 passed on c7de5a7, so more seeds were not the answer.

## What was added

| Action or check | Mutation that it detects |
|---|---|
| Appends succeed while one node's fault lasts | A leader stays on a hung disk |
| The status agrees with the appends before and after it | It ignores full disks; it needs a spare replica |
| Copies between which logs move or shrink, new volumes, a lost majority, forced deletions | A moved replica is deleted; a forced deletion leaves no archive |
| Retention is set and removed | Nine tenths of the age; three quarters of the size; a removed limit stays |
| Key lookups | The newest record is omitted |
| Clock steps | Log time follows the wall clock |
| `EIO` in writes, syncs and stored blocks | The WAL ignores a failed fsync |

A seed takes about 45% more CPU time. The runs found [seeded-1](bug-seeded-1-degraded-successor.md) and [seeded-2](bug-seeded-2-stale-connection.md).
The first needed followers that are slower without being faulty, which was added after a mutation had shown what a full leader depends on.

## Wrong guesses

- What a node has applied before it stops seemed to be in its copy. In 2 of 900 seeds a move deleted that replica in between, so the copy must also have its files.
- `--fault-injection`, which clock steps need, seemed to change nothing else. It reads a block before it overwrites it, so a node exits
  instead of repairing an unreadable one. Half of the seeds use it, and the other half get unreadable blocks. It also held a `sync.Mutex`
  across I/O, which stopped virtual time in one seed.
- A timestamp that decreases needs no check: the store panics first.

The runs accept two outcomes that seeds showed:

- A node whose directory has lost a file exits if its disk is too full to create it again.
- A leader whose firewall refuses only new connections stays the leader, and a Go client without a connection to it cannot append.

## The simulator's exemption

After a rollback without a trace, `test/sim` suspected no node until the victim had caught up. The promise needs only one reachable witness.

| Exempt from suspicion | Result |
|---|---|
| The other voter with the most up-to-date log | 1 of 40,000 seeds had two leaders in one term: the only node that knew that term was cut off, which is the residual case |
| Also one voter with a higher term, if there is any | 60,000 seeds with 6,434 such rollbacks passed. Chosen |
