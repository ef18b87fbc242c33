# Last reading before the first release

A model that had written none of weir followed the README and the docs on loopback and tmpfs, typed input in odd but
plausible forms, and read the code as a newcomer. It added what the [first trial](new-user-trial.md) had left out: CA
rotation, `weir log move`, a lost majority, `grpcurl`, and the HTTP answers 429 and 504.

## Findings

| Finding | Change |
|---|---|
| A committed entry whose payload had an unknown version counted as an invalid append. After a downgrade, a replica would have skipped acknowledged records and reused their offsets. | The node stops. A leader decodes each payload before it proposes it, so no client can cause that. |
| `weir log move` into a zone that already held a replica never returned. The controller undid the move 24 ms after its end, between two polls. | The command reports the reversal. Refusing such moves was rejected: one off a failing node is legitimate. |
| After a lost majority, a restarted empty node that came first in `--servers` refused every administrative command, and advised `weir cluster init`. | Commands go on to the next server. |
| `--from 010` meant offset 8, and so did every integer flag and setting. | Integers are decimal. |
| `weir read --key` stopped without a message at the limit of one response. | It pages. |
| `weir append` assumed that every node accepts 128 KiB, but `max-append-bytes` can be 1 KiB. | It halves a refused batch. |
| A second YAML document was ignored, `data-dir: ~/weir` named a directory `~`, `advertise-host` took a port, and `weir bench merge` took any JSON file as an empty run. | Each is refused with its cause. |
| Token and PEM files with a byte order mark, and YAML's `yes` and `off`, were rejected. | They are accepted. |
| The docs cited I1 to I9 without defining them, described no retention, and omitted that nodes join a moment after `weir cluster init`. | Added. |

## The test of stored data

| Option | Verdict |
|---|---|
| Golden bytes for each encoder | Rejected. They miss file names, hash functions and how the formats fit together, and they fail on a compatible change. |
| The directory of one node | Rejected. It has no witness table and no configuration with several voters. |
| The directories of a killed three-node cluster, with what it answered | Chosen. 180 MB of mostly zeros and repeated bytes make an archive of 330 KB, which opens in 3 s. |

The test failed, as it should, for each of three deliberate changes: the hash of idempotency keys, the hash of the key index,
and the WAL's magic number. It uses fixed ports, because the stored catalog has addresses that the nodes dial. An extracted
directory is a copy, so the test always takes the path of suspect replicas. It does not cover TLS, a move or a snapshot in
progress, or a cluster that runs two releases at once.

## Left as it is

- Durations have no unit for days. The message names the unit.
- Damage to the first byte of the `catalog` file looks like an unknown version, so the node does not start until that file is deleted.
- `MemFS` is in package `vfs` although only tests use it, as are the segment and block sizes in `apply.Options`.
