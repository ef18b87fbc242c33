# Journal

Each file records one decision: the problem, the options with their measurements, and what failed. The files describe the code
at their time, and within a topic a later one can supersede an earlier one. The [manual](../README.md#documentation) describes it now.

## Consensus and safety

- [The Raft core](raft-core.md)
- [Sequencer](sequencer.md)
- [Votes after a restart](votes-after-restart.md)
- [The model of the voting rule](voting-model.md)
- [Restored, absent and damaged data directories](restored-directories.md)
- [Fencing former owners: deletion and forced recovery](fencing.md)
- [Finding diverged replicas](divergence.md)
- [Late requests, stale IDs and dead connections](late-requests.md)
- [Cluster version](cluster-version.md)

## Storage

- [The write-ahead log](wal.md)
- [The WAL's last write](wal-last-write.md)
- [Reading evicted entries from the WAL](wal-reads.md)
- [The log store: one chained stream, local indexes](store.md)
- [Unreadable, torn and stale blocks in the store](store-damage.md)
- [How segments reach the disk](direct-segments.md)
- [Importing without copies](direct-import.md)
- [Writing each payload once](write-once.md)
- [Apply scheduling and checkpoints](checkpoints.md)
- [Pacing checkpoint fsyncs](checkpoint-pacing.md)
- [Time to restart](restart-time.md)

## Flow control, overload and memory

- [Flow control](flow-control.md)
- [Snapshot transfer](snapshot-transfer.md)
- [Bulk reads: snapshot transfers and catch-up reads](bulk-reads.md)
- [Reads beside the appends](background-reads.md)
- [Catching up on busy disks](catch-up-on-busy-disks.md)
- [Sharing a saturated disk between the WAL and the segments](disk-share.md)
- [One disk scheduler](disk-scheduler.md)
- [Overload](overload.md)
- [One admission rule](admission.md)
- [Quiet logs under overload, and what each part of admission and the disk scheduler gains](admission-parts.md)
- [Keeping within the memory limit](memory.md)
- [One memory budget](memory-budget.md)
- [Limits on what clients can make a node hold](resource-limits.md)

## Peers and health

- [Peer protocol and the witnessed WAL position](peer-protocol.md)
- [Node-level liveness](liveness.md)
- [One health classifier](health.md)
- [Status that cannot look healthy by mistake](visibility.md)

## Catalog, placement and scale

- [The catalog and node identity](catalog.md)
- [Placement and balancing](placement-and-balancing.md)
- [Placement in groups](placement-groups.md)
- [Many machines](scale.md)
- [The controller's work at 100,000 logs](controller-work.md)

## Clients and security

- [Serving clients: append streams, forwarding and HTTP](client-serving.md)
- [Client retries: no duplicate, no reordering, honest errors](client-retries.md)
- [The client's paths, and the publishers' side of the status](client-paths.md)
- [Client batching and CPU time](client-batching.md)
- [A cheap unbatched append](framed-stream.md)
- [Many publishers: restarts, stalls and reconnection storms](many-publishers.md)
- [Unary gRPC and HTTP at 40,000 appends/s](unary-appends.md)
- [The Kafka listener](kafka-listener.md)
- [Kafka consumer groups](kafka-groups.md)
- [Duplicates from Kafka's idempotent producers](kafka-duplicates.md)
- [Deadlines of Kafka producers when a node freezes](kafka-deadlines.md)
- [Security](security.md)
- [Revoked tokens, and input that was silently ignored](revocation-and-input.md)

## Speed of an append

- [Shards](shards.md)
- [One event loop, and fewer wake-ups](event-loop.md)
- [CPU per append in the shards](append-cpu.md)
- [Where an append's time goes](append-latency.md)
- [CPU time per append at a low rate](low-rate-cpu.md)
- [Batching that follows the load](load-batching.md)
- [The cluster's roofline, and cycles in the event loop](cluster-roofline.md)
- [What each runtime technique gains by itself](runtime-techniques.md)
- [What limits the sustained rate](sustained-rate.md)
- [The ends of the append path, and inputs that nothing was tuned to](wide-workloads.md)
- [Regressions against v0.1.0 on one machine](speed-regressions.md)

## Measurements

- [The baseline](baseline.md)
- [Speed targets on one machine](speed-targets.md)
- [Measuring weir beside its peers and the hardware](peers.md)
- [The rate on 60 machines, against its targets](sixty-machines.md)
- [Apache Kafka as a peer](kafka-peer.md)
- [Timings of each feature](feature-timings.md)
- [The measurements behind the published figures](final-measurements.md)
- [Figures of earlier builds](earlier-figures.md)

## Tests

- [The simulator](simulator.md)
- [Whole clusters in virtual time](whole-cluster-tests.md)
- [Checking client histories](fault-checker.md)
- [Long fault runs and the membership targets](fault-runs.md)
- [Tests that failed only under load](test-scheduling.md)

## Reviews

- [Independent review of the consensus core and its seams](raft-review.md)
- [Review of the rewritten hot paths](speed-review.md)
- [Review of the safety fixes](safety-review.md)
- [New-user trial](new-user-trial.md)
- [Review before the first release](release-review.md)
- [Last reading before the first release](release-reading.md)
- [The final check](final-check.md)
- [Package splits and packed statements](layout.md)
