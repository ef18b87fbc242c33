# Protection, the audit log, expiry, and the usage of logs

A new user deleted a log with one request, shortened a retention by typing `90m` for `90d`, and found no trace of a denied deletion,
a bad token or a cursor rewind. No metric named a log or a consumer, and a rotated token needed a new client.

## Protection

| Option | Why not, or why |
|---|---|
| A check in each handler | Deletion, update, the update of a topic and Kafka's requests would each need it, and so would every later author |
| An entry of the log itself | A deletion is a change of the catalog, and works without the log's majority |
| **`State.CheckProtection` on each delta, in `UpdateCatalog`** | One place. Two changes that name one log conflict, so a concurrent protection wins or precedes |

The flag is a field of `Settings`, so a restore, a new partition and the carry-over of a catalog's recovery keep it without more code. Removing it needs the cluster's `admin`,
which gives the right that the user had missed: to create logs and not to delete them. A topic of over 1,000 partitions takes several deltas, so its plan tests every partition first. `TrimLog` changes no
setting, and asks `Log.CheckUnprotected`. After a recovery of the catalog, a log's own limit may be any higher one, so naming a limit counts as lowering it.

## The audit log

| Option | Why not, or why |
|---|---|
| Stderr | It drops lines when blocked, and nobody can list it for the cluster |
| A replicated internal log | It would survive a disk. But callers without a token could cause replicated fsyncs, and a forced recovery or deletion happens when no majority is left to record it |
| **Two files for each kind on each node, merged when listed** | A kind cannot displace another, and a listing names the nodes that it lacks |

Neither of the first two was built. The cost of the choice is that a lost disk takes its events along.

Refusals were first to be recorded where rights are tested. Kafka's handlers also test rights to filter results, so the listener now reads the error codes of its responses.
Only a cursor's leader knows a rewind, and only the first node knows the client, so a forwarded update carries its origin in a header. Returning the former offset instead would lose the event with the response.
The leader compares with the committed offset when it proposes. So it misses a rewind that is one only against an update that is still in flight.

One node on one core took 2,000 appends/s of 1 KiB for 10 s, beside 5,000 refusals/s that each named another log. The machine was shared, and the runs alternated.

| | Missed | p50, ms | p99, ms | CPU time, s |
|---|---|---|---|---|
| With the audit log | 0, 0, 0 | 10.7, 11.0, 10.3 | 38, 38, 22 | 4.6, 4.5, 4.5 |
| Without | 0, 0, 0 | 11.0, 11.0, 10.3 | 21, 58, 18 | 4.5, 4.2, 4.3 |

That is about 4 µs for each refusal. The 55,030 refusals of a run took 231 lines and 76 KiB.

## Expiry

Every stream and connection already tests for a revocation, so an expiry is one more condition there. It reads the wall clock, the only one that a restart keeps.
The Go client reads its token file for each call, with no cache to be outdated when the old token is revoked. It keeps a stream until the node ends it, and then treats the refusal as temporary if the file has changed.

## Usage

A consumer's total lag is a sum over nodes, and the first rows of each node do not contain the highest sums. So consumers rank by their highest lag in one log, for which they do.
A second round gets the exact sums of the selected names, and is skipped if no node has cut its list. A metric has no second round, so its sums can be too low beyond 50 consumers on a node.
The size is the sequencer's count for retention. The store's size would shrink with eviction.

With 100,000 logs of three replicas, 188,630 cursors of 94,116 names, and three nodes on two cores in all:

| Call | Seconds |
|---|---|
| `weir status`, for comparison | 0.7, 0.7, 2.0 |
| `weir usage` | 1.3, 2.1, 1.7 |
| `weir usage --consumer ledger` | 0.8, 0.6, 0.3 |
| `weir log list --sizes` | 1.4, 2.1, 1.8 |
| `/metrics`, 247 series of weir | 0.3, 0.2, 0.2 |
| The status page, until its tables; a log's details | 5.5; 0.1 |

The aim was two cursors in every log. At a `memory-limit` of 5 GiB, the budget of cursors was full at 188,630.

## Independent test

On real processes, a protected log refused a deletion, also a forced one and that of its topic, DeleteRecords, and a lower retention through both interfaces. With an expiring token, the last append and
record of three `weir append`, three `weir read --follow`, a librdkafka producer and a group member came before its expiry. 9,000 refusals with distinct paths of 900 bytes left 3.3 MB of events.
Cursor names with markup, quotes, slashes and dots stayed text in the CLI, the metrics and HTTP paths.

| Found | Fix |
|---|---|
| During an upgrade, a node of v0.3.0 ignored the new fields. `--protected` reported success, and `--expires-in` gave a token that never expires. | With such a flag, the command first calls a method that v0.3.0 lacks. Reading the result back would have needed an undo. A token without `monitor` leaves one refusal in the audit log. Other programs are not covered. |
| `weir token revoke SECRET`, a likely mistake after a leak, wrote the valid secret to the audit log and to stderr. So did a password in the URL of a restore. | Both are masked. |
| Trims were of the kind `destructive`. Kafka Streams sends two a minute for each partition, so 100 partitions on a node would displace every deletion within about an hour. | They have their own kind. |

A confirmed change to one replica passed the protection, so a log's own admin could leave its records on one disk. The catalog's check now refuses that too.
Kafka's `validate_only` returned before any check of the settings. It now plans the same change and checks it, without the call that the audit log would record.
