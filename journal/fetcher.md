# One fetcher for missing ranges, damage and reads of what is not local

A replica that [votes with a tail](tail-model.md) lacks old records. It must get them from whoever has them, and answer reads meanwhile,
even as the leader. Damage had the same problem in another form: a read that met a damaged block started a scrub of the whole log, and failed
until that had reached the block. Extrapolated to a year of history, that was up to 31 hours.

The figures are from three nodes on loopback that share three cores and one disk, with under 5% CPU steal. Each is a single run.

## Reads: move the query, or the frames

| Option | Verdict |
|---|---|
| Fetch the segment, store it, and read it locally | Not built. Only the end of a missing range has a trusted hash, so a read of offset 0 would wait for the whole history. A lent replica would copy what its loan is meant to avoid |
| Fetch frames without storing them, and search them locally | Not built. It serves a read by offset, but a key lookup or a seek by time would need the source's indexes, or all its frames |
| Redirect the client to a holder | Not built. Every client would need it, Kafka's included, and no holder need have the whole answer |
| **Send the query to a holder** | Chosen. A read, seek or lookup of a missing record took 1.7 to 4.5 ms over HTTP, and needs no disk space |

A query selects offsets, and an answer says how far it has searched. So three nodes with a third of a log each answer a lookup together.
The local store is the first source, and its `ErrCorrupt` is handled like its `ErrNotLocal`. That alone made damage readable: with
a log of 1.5 GB on a disk of 200 MB/s, the first read of the damaged block succeeded. The repair then starts at the position that the read found.
The scrub still follows, because one damaged block suggests more.

An answer has no hash chain, and a replica can have diverged without anyone knowing yet. So the request names the replica ID, and both
nodes send the end of their stream. The one that is ahead looks for the other's. That proves nothing if the position lies in its own missing range;
the replica ID is then the only check.

## Filling

Logs are ranked by the reachable nodes that have their newest missing piece, and then by size, so that most logs complete early. A rank
does not preempt a worse one, whose turn ends with its piece. Time slices were left out, because they would leave many half-fetched pieces.

| Case, 1.2 GB | Result |
|---|---|
| One log, no limits | 749 MB/s, half from each source. With `--memory-limit 256MiB` the receiver's peak RSS was 171 MiB |
| Two sources of 100 MB/s | 189 MB/s |
| Sources of 5 and 100 MB/s | 97 MB/s. The slow one sent 7 MB |
| One of two sources of 100 MB/s freezes after a third | 113 MB/s overall. The longest time without bytes was 0.2 s, and 0.67 s in an earlier run in which it was the only source in use |
| The receiver is killed after a third | 42 MB are sent twice |
| 300 logs, beside 1,000 appends/s | 347 MB/s, no miss, p99 13 ms. An earlier run had 236 MB/s and 33 ms |

## Wrong guesses

- **The leader as the last choice**, as for snapshots. Its cost of four pulls exceeded the two pieces of one log, so it was never used, and so never
  measured. Two sources of 100 MB/s gave 99 MB/s. Beside a follower of 5 MB/s the fill had half of the log after 120 s, instead of all after 12 s.
  The package's tests had no leader, and only real processes showed it. Equal sources now take turns.
- **A source ends its pull after a second, so a slow one costs a second.** Its queued chunks took eight, by which time the other sources' rates
  had expired. In virtual time, one source at a tenth of the others' rate made a fill take 90 s. It takes 19 s with rates that last 30 s, chunks
  sized by the rate, and a receiver that leaves a source once it proves slow. These were not measured separately.
- **One node can answer a trim search.** If the last expired record is the last that one node has, and the first retained one is on another, both
  answered "not local". The search is now a forward query like the others.
- **`UNAVAILABLE` is enough for a range without a holder.** A forwarding node and the Go client take it for a lost leader: the first replaced it by
  "no leader answered", and the second sent the log's appends elsewhere. With a retry delay it now means that the leader has answered.

## Left open

- A fill stops at a frame that is damaged on every reachable source, because nothing links the frames before it to a trusted hash. They stay readable
  through their holders. A whole snapshot stopped at such a frame too.
- A piece's source must have the piece's end. A holder that lags contributes only once the fill has reached its end.
- The count of copies looks only at the newest missing piece, and is up to 30 s old. Only a suspicion lowers it at once.
- [tiering.md](tiering.md) has the object store as a source.
