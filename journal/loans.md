# Holders, loans and the return of a node

A lost machine left its logs without a spare until `--repair-after` and a whole copy had passed, which is hours with 90 days of history.
[The model](tail-model.md) gave the conditions under which a replica may vote with a tail. This entry is about carrying them in the product.

## The report of history

| Option | |
|---|---|
| An index in each append response, up to which the history is complete | A new wire format, and a mapping from stream bytes to indexes |
| **One flag**: the replica lacks something | Chosen. A response without it vouches for everything up to its index, which is also what v0.3.0 sends |

The flag reuses a bit that only appends had. The leader keeps the highest unflagged index of its term. A flagged response resets that and causes a
probe, because it may have been overtaken.

The check "at the commit index of that instant" can starve: if the old voters always answer first, the new majority is always one entry behind under
load. The leader then holds its commit index until they have caught up, for at most 500 ms in 5 s. The joint configuration would wait for them anyway.

## Holders

| Option | |
|---|---|
| A list of holders in the Raft configuration | A new format. A holder gets no entries, so it knows no leader and campaigns, and its retention stops |
| Only the catalog's list of retiring replicas | The same, and the simulator cannot check the release |
| **Holders are learners** | Chosen. The release is the configuration without them. A returning node catches up by itself, and is a source |

It costs a move one more commit. A move beside a dead voter now exchanges the voters but does not end, which is what H3 says.

A node deletes a replica only when the catalog drops it, which follows the release, and the catalog never lists that ID again. A delayed call of the
controller could still give a later leader with an old catalog a target with that ID. A watermark of generations in the configuration would stop that,
but refuses a replica that was listed and never added. Instead a leader takes a target only from a call that is based on its own report of this term.
That costs one round, 100 ms, after each election.

## What the simulator found

With tails it passed the checks of H1 to H3 at once, but seed 3562 of 20,000 never made progress again. X was on A and in B's WAL. C took a tail beyond X, and
A's disk was destroyed. C led and paused B, whose snapshot must first copy X, because B had acknowledged it. C could not fetch X from B, which had not applied it, and B could
not learn that X had committed, because C had compacted that part of its log. The model hides this: its replicas know what is committed.

Comparing B's last term with that of C's checkpoint covers only the case without an election in between. So the sequencer's state now has the last index of each of
the nine latest terms with a payload, and a leader tells a paused follower the one for its term. 40,000 seeds then passed. A follower that has missed more such terms
can still wait, for as long as the other holder is down.

Two more came from tests of whole clusters. A store that was inherited after the loss of a WAL took a tail, and dropped its frames beyond a hole, which were the only
intact copy: they now count as acknowledged. And a log with a loan from a replaced catalog never returned to the recovered catalog's voters, because the controller compared only
configurations without learners.

Keeping holders as learners also let replaced learners accumulate. After a restore, a node starts every replica as suspect until it has the catalog from its leader, and the
controller renewed such a learner in each round, 20 ms apart. The configuration reached its 16 members, the leader could add no further one, and the move never ended (seed 142, in
11 of 25 runs). Now a node reports a suspect learner only once a renewal can end the suspicion, and a leader at the limit releases the learners that its target has replaced, subject to H3.

## Loans

The catalog keeps a log's *home voters* beside its voters, and each round derives the voters from them anew. That needs no record of which replica stands in for which, so a
lost spare, a second absent node and a return are one case.

- **10 s** before a loan exceeds a restart, and leaves room within the 30 s for a quiet round of 5 s and a change of controller.
- **Zones.** Lending across zones would restore a spare after the loss of a zone, but doubles the load of the survivors and lets one zone commit alone.
- **Balancing** stops during a loan. It would otherwise move history off the lenders.
- **A stricter rule for balancing**, that every remaining node be healthy in that very round, left one node with 80% of the mean leader load while disks were often slow. It now
  uses the verdict that lasts half a second.
- **Tests of forced operations** stop a voter for 15 s so that it lags. With loans 14 of them had another set of replicas, so that package runs without loans, and the seeded runs cover both together.

## Results

Nine real nodes in three zones shared four cores of a machine with a load of 40 to 70. Every record was read back. Each row is one run, unless it has several figures.

| Case | Result |
|---|---|
| The leader's node is killed, with 5, 21, 23, 401 and 401 MB | Every log has a spare after 11.0, 10.9, 10.9, 11.2 and 14.8 s, with under 0.1 MB copied. A second kill at 30 s missed 0 of 13,500 appends |
| Two kills 35 s apart, with keys and 401 MB on disks of 4 and 10 MB/s | 0 of 3,750 missed in each. At 10 MB/s the second loan voted 106 s later |
| All three holders are down | A read gets `TIMEOUT` with its reason, and succeeds 1.1 s after one returns. All three stayed listed |
| One of twelve nodes returns 2.6 s into the repair of its 450 MB, on disks of 40 MB/s | 347 MB copied at first, and **197 MB** in the end, where the target is a quarter |
| The same on disks of 10 MB/s | 55 MB |

That repair takes only 4 s in all, so the return comes after most of it. Faster rounds during a fetch changed nothing by themselves: the controller then reacted in 0.3 s, but
running fetches went on to the end of their pieces. Cancelling them gave the gain. The rest is copied before the node is back.

A later run with 601 MB had copied 253 MB at the return, and 283 in the end. Three nodes of its zone receive at the full rate of their disks, so a quarter is copied 1.3 s into the repair. Only a slower
start of every repair could meet the target at that size.

Commit 191f148c built one, and 0bcaae77 removed it. The fetches began at `--repair-after` with 1/64 of the logs, whose number doubled six times until twice that time. One run each, with about 600 MB:

| Disks | Copied | Of that, by the return |
|---|---|---|
| 40 MB/s | 252 MB, or 42% | 228 MB |
| 40 MB/s, with the slow start | 98 MB, or 16% | 95 MB |
| 10 MB/s | 58 MB, or 10% | |

It met the target by leaving the history on two copies for up to five more minutes, and changed what `--repair-after` means. Redundancy comes first, so the row is met only where the repair takes
over four times as long as the node is late. Stopping the fetches even sooner could save only the 24 MB after the return.

Two things cost more than before:

- A replica that votes writes each new record twice, so its history converges at R − 2W on a disk of rate R, where a whole snapshot had R − W. With R = 2.5 W and small batches it gained
  only 0.15 W. `--throttle-writers` acts only while a transfer lasts, so with it a voter takes no tail. [A standby](standby.md) has since restored R − W.
- After a second loss both replicas on loan fetched from the one survivor, although either would do for H1. That is fixed below.

## One fetch at a time

A second loan cannot vote before the first has the history, so the controller now starts it only then. After `--repair-after` it starts at once, in case the first is stuck.
With 147 MB and disks of 10 MB/s, the log had a spare 20.8 s after the second kill instead of 36.5 s, and three copies after 38.0 s instead of 36.8 s, in one run each. If the receivers' disks are the limit, the third copy comes up to twice as late.

A home voter that lacks history blocks a loan in the same way. The log then needs that voter, so its disk may have nothing left for the fetch. A loan that is still a learner at twice `--lend-after`
therefore fetches the history itself. Doing so at once would take bandwidth from a voter that lacks only a little.

## A full follower

With one node lost, a follower whose disk filled while an append was on its way refused it, and every trim and change of voters waited behind it. Credit for any append that a quorum
needs would let a full disk take appends for ever. A follower already takes the entries before a new leader's first one from its reserve, so the leader ends its term in that case.

## Deletion during a loan

A deletion needs so many replicas to confirm that the others have no quorum. During a move the catalog did not know the Raft configuration, so it needed all of them.
A loan is a move that lasts as long as its node is absent, so from 10 s after any death its logs could be deleted only by force.

Taking the home voters as the configuration would be wrong: a loan can also start while a recovered log still grows from one voter. The catalog therefore records the size of the
smallest configuration since the log was last settled, from the start of a loan on. Ordinary moves do not record it, because they also run below cluster version 4, and are short.

## Independent test

Six and seven real processes ran with segments of 64 KiB and `--lend-after 2s`, with and without an object store. Clients recorded each acknowledged append, and
checked reads, seeks by time, lookups, repeated keys, cursors and Kafka fetches against that record. The checker reported the prefix that a forced recovery had dropped, so it can fail.

- **Fifteen random runs** of 130 s overlapped kills, freezes, power losses, slow and full disks, damage, erased and restored directories, lost WALs, moves, resizes and transfers of leadership.
  Some destroyed a disk whenever the status claimed a spare and two copies.
- **During a loan**: decommissioning of the absent node, of a voter and of the lender; a shrink to one replica; a lower retention; an erased and a restored voter; a lender with a full disk,
  without its WAL, or without the file of its missing range; damage on both sources; forced recoveries and deletions; an upgrade from v0.3.0 before it.
- **During a fill**: 22 power losses, and a deletion.

No acknowledged record, key or cursor was lost, and no read skipped one. The finds:

| Find | Cause | Result |
|---|---|---|
| During a loan, `log update` failed with "keeps its former settings", although a lower retention had removed records | A loan is a move, and in a move any one unreachable replica was taken for a possible majority | Fixed: the leader's confirmation decides |
| `has_spare` and its metric counted a follower on a full or hung disk | They looked only at the flow state, which changes once the backlog is full | Fixed |
| `min_history_copies` was 2 for a record that both replicas knew to be damaged, and 1 where a returned holder lacked the newest records and the tail the others | It counted every replica without a missing range | Fixed. The leader's metric cannot see damage |
| A loan forbade the log's deletion | The same rule about moves | Fixed, as above |
| A forced recovery does not join a tail with a holder that has its whole missing range | After a restart without a leader, the holder does not know that its last entries have committed, and exports only applied frames | Open. The tail's hash could verify them |

The scenario `s2` has become weaker at its small size. Its bound on the bytes received allows for those missed in interruptions, which were 44% of the log in one run, more than
a transfer that began again after the kill would repeat. The tests of the fetcher and the engine do fail if a piece is discarded when it is opened again.
`s2-whole` and `snapshot-outlasts-log` now have the former checks again, on a whole snapshot.
With a tail, one run of `s2` at 40,000 appends/s and 0.6 GB, on four shared cores, had its spare after 0.3 s and missed no append. But its history took 92 s, which is 2.6 times
S/(R − 2W), and the reported lag had not fallen after 3 s. That was not profiled.

A later test covered the limit of 2,048 loans per lender. One of six real nodes with 10,000 logs was killed, and returned after 14 s with a memory limit of 512 MiB, or after 22 s with 320 MiB.
None of 500 appends/s missed or was lost, the nodes used at most 376 and 247 MiB, and the cluster was healthy within 40 s of the return.
