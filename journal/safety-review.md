# Review of the safety fixes

A review by someone who wrote none of the fixes. It read the voting rule, the stamp, reinstatement, deletion, recovery,
the divergence check, cursor fencing and eviction against these promises: no acknowledged append is lost (P1), no read is
stale or from another history (P2), a refused append is not stored (P3), a key or record is never removed early, and a
revoked token stops working. It did not read the WAL's salvage or the store's repair, and ran no mixed-version cluster.

## Findings

| Scenario | Result | Action |
|---|---|---|
| Retention is raised from 20 s to 1 h while one replica is cut off. The partition heals, the catalog's nodes lose power, and that replica wins an election. | It removed an acknowledged record from all replicas, in 3 runs of 3. A shortening of keys used the same stale settings. | Fixed, see below. |
| A simulated power loss while a node that lost its WAL moves its store to its new ID | The store had neither name. | It is now linked and synced before the old name goes. |
| `weir token revoke` while a node does not confirm | The command succeeded. | It now fails. |
| The catalog and a log are recovered on two sides of one partition, and a client reads on each. | Both histories have generation 1, so the reader of the replaced one continues in the other without an error. | A generation now holds a checksum of the recoveries beside their count (`TestReaderLearnsThatAnotherRecoveryReplacedItsHistory`). |

A majority's confirmation of new settings did not suffice, because settings are not entries and so do not restrict
elections. A leader now proposes a trim or a shortening only if its node has compared catalogs within 8 s, through its
ordinary poll or with a majority of the log's voters. Requiring the catalog's leader would stop retention during an
outage of the catalog, and fill disks. A poll can be answered by a node whose copy is newer but not the newest. Settings
as entries of their log would close that gap and the 8 s, at the price of a new entry kind.

## Scenarios without a finding

| Scenario | Why it holds |
|---|---|
| The replica misses the raised retention while it is stopped | A node fetches the catalog from its join addresses before it starts replicas. |
| A lagging or erased replica returns after retention has passed its position | No divergence is reported. |
| Two disks return after empty successors joined and their log was recovered | Both are archived with the acknowledged record. |
| The unreadable last write held a configuration (reasoning only) | A joint configuration commits only with a quorum of the former voters, and a unanimous election asks learners too. |

## Changed tests of v0.1.0

| Test | Verdict |
|---|---|
| `TestFigure8` | As strict. It reports two voters as unreachable, which a restarted candidate now needs. |
| `TestTornTailIsReplacedByVoteFloor`, `TestExpiredAppendDoesNotFailItsSuccessor` | Exact assertions of the new behaviour |
| `TestKeyTableBoundsTheWorkOfEachCall` | It exempts tables of up to 129 keys, whose rebuild is bounded by that size. |
| `TestFullKeyBudgetRefusesUntilKeysExpire` | Only its budget changed, for the share that one log may now fill. |
| The tests of `cluster/directory_test.go` | Package `datadir` has tests of the same cases. |
| `test/sim/mutate.sh` | Fewer seeds make a mutation harder to find, so passing is no easier. |
| The WAL's `TestCrashAtEveryOperation` | It accepted a partial batch after any crash. It now does so only if the WAL reports a torn last write. |
