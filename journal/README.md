# Journal

Each file records one decision: the problem, the options with their measurements, and what failed. The files describe the code
at their time, and within a topic a later one can supersede an earlier one. The [manual](../README.md#documentation) describes it now.

## Consensus and safety

- [The Raft core](raft-core.md)
- [Sequencer](sequencer.md)
- [Settings, seals and the upgrade as entries of the log](replicated-settings.md)
- [Votes after a restart](votes-after-restart.md)
- [The model of the voting rule](voting-model.md)
- [Replicas that vote without their history: the rules and their model](tail-model.md)
- [One fetcher for missing ranges, damage and reads of what is not local](fetcher.md)
- [Tails and missing ranges in the store](missing-ranges.md)
- [Holders, loans and the return of a node](loans.md)
- [A standby: the history of a voter on a busy disk](standby.md)
- [Idempotency keys in files](key-files.md)
- [Idempotency keys in the backup](key-objects.md)
- [Restored, absent and damaged data directories](restored-directories.md)
- [Fencing former owners: deletion and forced recovery](fencing.md)
- [An offset is never used twice](offset-reuse.md)
- [Finding diverged replicas](divergence.md)
- [Late requests, stale IDs and dead connections](late-requests.md)
- [Cluster version](cluster-version.md)

## Storage

- [The write-ahead log](wal.md)
- [The WAL's last write](wal-last-write.md)
- [Reading evicted entries from the WAL](wal-reads.md)
- [The log store: one chained stream, local indexes](store.md)
- [Unreadable, torn and stale blocks in the store](store-damage.md)
- [Damage above the store: salvage, archives and the conversion](foreign-content.md)
- [Frames that prove where they belong, and the manifest](store-format.md)
- [How segments reach the disk](direct-segments.md)
- [Importing without copies](direct-import.md)
- [Writing each payload once](write-once.md)
- [Apply scheduling and checkpoints](checkpoints.md)
- [Pacing checkpoint fsyncs](checkpoint-pacing.md)
- [Time to restart](restart-time.md)
- [The object store's interface and envelope](object-store.md)
- [Continuous backup, restore and tiering](backup.md)
- [Frames that wait for their upload](backup-lag.md)
- [Evicting uploaded history, and reading it from objects](tiering.md)
- [Holding dropped stores until their other copies are proven](held-stores.md)
- [Restore in place](restore-in-place.md)
- [Undelete](undelete.md)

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
- [A slow disk or a slow apply that quorums need](needed-replicas.md)
- [Keeping within the memory limit](memory.md)
- [One memory budget](memory-budget.md)
- [Limits on what clients can make a node hold](resource-limits.md)

## Peers and health

- [Peer protocol and the witnessed WAL position](peer-protocol.md)
- [Node-level liveness](liveness.md)
- [Regions: timeouts that follow the distance](regions.md)
- [One health classifier](health.md)
- [Status that cannot look healthy by mistake](visibility.md)
- [Protection, the audit log, expiry, and the usage of logs](operator-guards.md)
- [A status that is true](true-status.md)

## Catalog, placement and scale

- [The catalog and node identity](catalog.md)
- [Placement and balancing](placement-and-balancing.md)
- [Placement in groups](placement-groups.md)
- [Many machines](scale.md)
- [The controller's work at 100,000 logs](controller-work.md)
- [A catalog of 100,000 to a million logs](large-catalog.md)

## Clients and security

- [Serving clients: append streams, forwarding and HTTP](client-serving.md)
- [Client retries: no duplicate, no reordering, honest errors](client-retries.md)
- [The client's paths, and the publishers' side of the status](client-paths.md)
- [Client batching and CPU time](client-batching.md)
- [A cheap unbatched append](framed-stream.md)
- [Entry nodes](entry-nodes.md)
- [Many publishers: restarts, stalls and reconnection storms](many-publishers.md)
- [The CPU time of clients](client-cpu.md)
- [Clients that offer more than the CPU can serve](client-overload.md)
- [Unary gRPC and HTTP at 40,000 appends/s](unary-appends.md)
- [The Kafka listener](kafka-listener.md)
- [Producers' timestamps and commits' metadata](kafka-timestamps.md)
- [Compressed batches, and Fetch](compressed-batches.md)
- [Large batches beside Kafka: copies, refusals and the second write](large-batches.md)
- [Kafka's names, topic configurations, DeleteRecords and refusals](kafka-administration.md)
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
- [Batch periods on any network](batch-periods.md)
- [io_uring for the WAL](io-uring.md)
- [Reading the peers' sockets in the cycles](polled-lanes.md)
- [The cluster's roofline, and cycles in the event loop](cluster-roofline.md)
- [What each runtime technique gains by itself](runtime-techniques.md)
- [What limits the sustained rate](sustained-rate.md)
- [The ends of the append path, and inputs that nothing was tuned to](wide-workloads.md)
- [Regressions against v0.1.0 on one machine](speed-regressions.md)

## Measurements

- [Where the time goes on 60 machines](where-the-time-goes.md)
- [The baseline](baseline.md)
- [What the fixes of v0.3.0 cost](cost-of-the-fixes.md)
- [Speed targets on one machine](speed-targets.md)
- [Measuring weir beside its peers and the hardware](peers.md)
- [The rate on 60 machines, against its targets](sixty-machines.md)
- [Apache Kafka as a peer](kafka-peer.md)
- [Timings of each feature](feature-timings.md)
- [The measurements behind the published figures](final-measurements.md)
- [Tails, loans and key files on an otherwise idle machine](quiet-runs.md)
- [Figures of earlier builds](earlier-figures.md)
- [Figures from before v0.3.0](figures-before-v0.3.0.md)

## Tests

- [The simulator](simulator.md)
- [Whole clusters in virtual time](whole-cluster-tests.md)
- [Progress, restores and retention in the seeded runs](seeded-coverage.md)
- [Checking client histories](fault-checker.md)
- [Long fault runs and the membership targets](fault-runs.md)
- [The whole target as one scenario, and the duration of the tests](whole-target.md)
- [Tests that failed only under load](test-scheduling.md)
- [CI on 8 cores](ci-split.md)
- [The bug scripts of v0.3.0 on the new formats](regression-scripts.md)

## Reviews

- [Independent review of the consensus core and its seams](raft-review.md)
- [Review of the rewritten hot paths](speed-review.md)
- [Review of the safety fixes](safety-review.md)
- [New-user trial](new-user-trial.md)
- [Review before the first release](release-review.md)
- [Last reading before the first release](release-reading.md)
- [The final check](final-check.md)
- [The independent check of v0.4.0](independent-check.md)
- [Package splits and packed statements](layout.md)
- [Shortening the manual](manual.md)

## Bugs

- [access-1: one consumer's refused cursor hides a deletion or recovery from another](bug-access-1-refusal-ends-other-reader.md)
- [access-2: a repeated read continues in a recreated log](bug-access-2-repeated-read.md)
- [access-3: `weir read` ignores SIGTERM while its output is slow](bug-access-3-ignored-cancellation.md)
- [access-4: `Read` refuses the end of a page from after a recovery](bug-access-4-false-recovery-error.md)
- [access-5: small Kafka requests with large responses exceed the memory limit](bug-access-5-kafka-listings-memory.md)
- [archive-gaps: an export skipped missing offsets and exited with status 0](bug-archive-gaps-silent-export.md)
- [assignments-3: an unavailable partition fails the other offsets of a commit](bug-assignments-3-unavailable-commit.md)
- [assignments-4: SetCursor keeps refusing offsets of a recreated log](bug-assignments-4-false-cursor-refusal.md)
- [assignments-5: a cooperative librdkafka member never reads its partitions](bug-assignments-5-abandoned-partitions.md)
- [audit-1: a leader that missed a move and a raised retention removes records](bug-audit-1-missed-move.md)
- [audit-2: an idle log never expired if its leader changed more often than its retention age](bug-audit-2-idle-log-never-expires.md)
- [audit-3: a new `Tail` of an existing log gets `NOT_FOUND`](bug-audit-3-new-tail.md)
- [audit-4: a snapshot needs twice the retention](bug-audit-4-snapshot-space.md)
- [audit-gaps: rewinds and interrupted changes without an event, and fetches without a rate limit](bug-audit-gaps.md)
- [audit-on-one-disk: audit events left with their node](bug-audit-on-one-disk.md)
- [backups-1: a restore discards a WAL because one log has changed its replicas](bug-backups-1-discarded-wal.md)
- [backups-2: a restore deletes a log that moved between two copies](bug-backups-2-moved-log.md)
- [backups-3: a recovered log waits again after a restart](bug-backups-3-recovered-log-waits.md)
- [backups-4: v0.2.0 discards the WAL of a node that has been suspect](bug-backups-4-downgrade.md)
- [backups-6: an earlier recovery beats a later one of a copy of v0.2.0](bug-backups-6-version-2-recovery.md)
- [blocked-panic: a node that panics while its stderr is full hangs](bug-blocked-panic.md)
- [broker-1, broker-2: a refused change of a topic had taken effect](bug-broker-1-partial-topic-deletion.md)
- [broker-3: kafka-python skips records after a node's restart](bug-broker-3-leader-without-address.md)
- [broker-4: consumers skip the first records of a recreated topic](bug-broker-4-recreated-topic.md)
- [broker-5: a delayed DeleteTopics or AlterConfigs destroyed later records](bug-broker-5-late-administration.md)
- [bucket-1: the verification accepted a segment object with a damaged index](bug-bucket-1-verify-misses-a-damaged-index.md)
- [bucket-10: a restore returns a cursor value that was undone](bug-bucket-10-undone-cursor.md)
- [bucket-17 and incidents-1: many logs fill a disk beside a healthy store](bug-bucket-17-many-open-segments.md)
- [bucket-2: the verification accepted a lost or damaged segment object while tails had a copy](bug-bucket-2-verify-uses-a-tail-copy.md)
- [bucket-3: a restore drops records that are reported as uploaded](bug-bucket-3-unrestorable-marks.md)
- [bucket-4: an undelete returned an earlier log of the name](bug-bucket-4-undelete-of-an-earlier-log.md)
- [bucket-5: `--to-time` after a forced recovery returned the replaced history](bug-bucket-5-to-time-returns-a-replaced-history.md)
- [bucket-11: a restore to the latest state accepted the result of `--to-time` as its own](bug-bucket-11-latest-restore-keeps-an-earlier-time.md)
- [bucket-12: `--to-time` before the forced recovery of a restored log returned its old restore](bug-bucket-12-to-time-before-the-recovery-of-a-restored-log.md)
- [bucket-13: `--to-time` before the first checkpoint of a restored log omitted its new records](bug-bucket-13-to-time-omits-records-of-a-restored-log.md)
- [bucket-14: the verification succeeded without the store's identity](bug-bucket-14-verify-without-identity.md)
- [bucket-15: records that DeleteRecords had removed stayed in the object store](bug-bucket-15-trimmed-records-stay-in-the-store.md)
- [bucket-16: a node without its WAL and its store voted as a new one](bug-bucket-16-empty-wal-votes.md)
- [bucket-18: `--to-time` dropped the empty partitions of a topic](bug-bucket-18-to-time-drops-empty-partitions.md)
- [bucket-19: a restored log never started after the loss of a recent segment object](bug-bucket-19-restore-stalls-after-a-lost-segment-object.md)
- [backupcheck-1: a restore ended before uploaded records without a warning](bug-backupcheck-1-silent-early-end.md)
- [backupcheck-2: a restore after a gap acknowledged the repeats of the records that it lacked](bug-backupcheck-2-keys-of-a-gap.md)
- [backupcheck-3: after `weir backup init`, lost records counted as uploaded](bug-backupcheck-3-marks-of-a-lost-store.md)
- [confirm-11: key files with damage in different blocks do not repair each other (open)](bug-confirm-11-damaged-key-files.md)
- [confirm-12: the status says that the records of a moved log are in no log (open)](bug-confirm-12-false-archive-alarm.md)
- [confirm-14: a former standby cannot carry its log after a crash of all nodes (open)](bug-confirm-14-standby-after-a-crash.md)
- [evicted-copy-count: without a store, min_history_copies counts replicas that have evicted (open)](bug-evicted-copy-count.md)
- [finalcheck-1: a recovery without a WAL dropped all cursors once every seal was evicted](bug-finalcheck-1-cursors-of-evicted-seals.md)
- [Restores that return less than was asked for](bug-inexact-restores.md)
- [bucket-20: the verification accepted an outdated catalog, and no node replaced a lost one](bug-bucket-20-outdated-catalog-object.md)
- [bucket-6 and confirm-7: a lost or damaged tail object stays so](bug-bucket-6-lost-tails.md)
- [bucket-7: a restore failed while the store answered SlowDown](bug-bucket-7-throttled-restore.md)
- [bucket-8: uploads stopped for good on a slow link](bug-bucket-8-slow-link.md)
- [bucket-9: a full store was never collected](bug-bucket-9-full-store.md)
- [callers-1: readers on a shared slow link are closed forever](bug-callers-1-slow-readers.md)
- [callers-2: a client stays on a limited link after the other paths have recovered](bug-callers-2-limited-link.md)
- [callers-3: a cursor from a v0.2.0 node makes an existing log absent](bug-callers-3-cursor-without-log-id.md)
- [callers-4: `SetCursor` after `Close` stores an offset in a recreated log](bug-callers-4-closed-reader.md)
- [callers-5: the second holder of an offset continues in a recreated log](bug-callers-5-shared-offset.md)
- [callers-6: `SetCursor` of a restarted consumer gets a false `ErrNotFound`](bug-callers-6-false-not-found.md)
- [checkpoints-1: a recovery chooses a store with another log's first block](bug-checkpoints-1-foreign-survivor.md)
- [clientcheck-1: deletions of absent logs erased the events of real deletions](bug-clientcheck-1-displaced-audit-events.md)
- [clientcheck-2: a cancelled keyed append blocked the next log of its name](bug-clientcheck-2-cancelled-append-and-recreation.md)
- [clients-1: a reader on a slow link discards its responses](bug-clients-1-slow-link.md)
- [clients-2: a client resolves names only at a cut-off node](bug-clients-2-pinned-lookups.md)
- [clients-3: a reader without a record skips what retention removes](bug-clients-3-skipped-records.md)
- [clients-4: a second reader hides a deletion from `SetCursor`](bug-clients-4-second-reader.md)
- [clients-5: `weir read` continues in another log of the same name](bug-clients-5-recreated-log.md)
- [clients-6: `append` on a returned key overwrites the value](bug-clients-6-slice-capacity.md)
- [clients-7: an interrupted `weir read --cursor` does not store its cursor](bug-clients-7-interrupted-read.md)
- [clients-8: the only request with a key gets `duplicate: true`](bug-clients-8-false-duplicate-flag.md)
- [clients-9: a reader with short timeouts does not resume](bug-clients-9-short-polls.md)
- [A large append is sent again while it is still being transmitted](bug-clients-lead-slow-uplink.md)
- [commands-1: `weir node drain` waited for logs of other nodes](bug-commands-1-drain-waits-for-other-logs.md)
- [commands-2: a recovery on a full disk kept throttling the writers](bug-commands-2-throttle-on-a-full-disk.md)
- [commands-3: `weir verify NAME` called an existing log absent](bug-commands-3-verify-absent-log.md)
- [commands-4: `weir bench` needed the catalog's leader with some flags](bug-commands-4-bench-without-catalog.md)
- [confirm-1, scale-4: a needed replica or a move waited for the object store](bug-confirm-1-waits-for-the-store.md)
- [confirm-10: the keys of many logs are missing while all is reported as uploaded](bug-confirm-10-pending-keys.md)
- [confirm-2 and confirm-3: new records wait for the whole history](bug-confirm-2-history-first.md)
- [confirm-4: replacements left old records in the object store alone](bug-confirm-4-store-only-copies.md)
- [confirm-5 and confirm-6: a node that uploads nothing reports success](bug-confirm-5-silent-node.md)
- [confirm-8: an archive without a WAL lacked the evicted records](bug-confirm-8-archive-without-wal.md)
- [confirm-9: a store without its identity stopped all appends](bug-confirm-9-lost-identity.md)
- [latecheck-1: after `weir backup init`, records that only followers have count as uploaded](bug-latecheck-1-records-of-followers.md)
- [connect-1: running KafkaJS consumers stopped after all nodes were cut off from each other](bug-connect-1-stopped-kafkajs-consumers.md)
- [connect-2: a listing of consumer groups omitted groups without an error](bug-connect-2-incomplete-group-listing.md)
- [connect-3: new KafkaJS clients are redirected to nodes that are down (open)](bug-connect-3-redirect-to-stopped-nodes.md)
- [connect-4: a starting librdkafka consumer waits 5 minutes before it joins (partly open)](bug-connect-4-librdkafka-join.md)
- [connectors-1: a group skips records during an undelete](bug-connectors-1-absent-partition.md)
- [connectors-10: a Fetch across a gap takes 1 MiB for each partition](bug-connectors-10-fetch-buffers.md)
- [connectors-11: an idempotent producer stops on a recreated topic](bug-connectors-11-continued-sequence.md)
- [connectors-2: a recreated topic uses the offsets of partition 0 again](bug-connectors-2-partition-offsets.md)
- [connectors-3: a cluster's restore hides a topic](bug-connectors-3-hidden-topic.md)
- [connectors-4: consumers skip the records after a recovery that lost none](bug-connectors-4-truncation-below-start.md)
- [connectors-6: librdkafka stalls on a recreated topic](bug-connectors-6-falling-epoch.md)
- [connectors-7: a KafkaJS group skips a recreated topic's records, as with Kafka](bug-connectors-7-deleted-group-offsets.md)
- [connectors-8: a restored log refuses all commits of Sarama and kafka-python](bug-connectors-8-commit-without-epoch.md)
- [connectors-9, incidents-9: Kafka consumers retry a lost object without an error](bug-connectors-9-silent-retries.md)
- [consumers-1: groups that start together livelock their coordinator](bug-consumers-1-coordinator-livelock.md)
- [consumers-2: one log without a majority stalls a producer's healthy logs](bug-consumers-2-closed-connections.md)
- [consumers-3: groups of deleted topics stay listed, and lock out new groups](bug-consumers-3-abandoned-groups.md)
- [consumers-4: a frozen coordinator stalls a librdkafka group for a session timeout (partly open)](bug-consumers-4-late-sessions.md)
- [Twelve contradictions between the documents](bug-contradictions-of-the-docs.md)
- [copies-1: a restart after a move archived replicas of logs that were once recovered](bug-copies-1-restart-after-a-move.md)
- [copies-2: a crash during a deletion archived the stores of moved replicas](bug-copies-2-interrupted-deletion.md)
- [copies-2: `log recover --possible-loss` omitted a log that shrank after the copy](bug-copies-2-shrunk-log.md)
- [copies-3: copies that start while their originals are paused stop the cluster (open)](bug-copies-3-paused-originals.md)
- [copiescheck-1: a move archived a restored log that had lost nothing](bug-copiescheck-1-archive-of-an-intact-log.md)
- [copiescheck-2: a decommissioning ended while its node held the last intact copy](bug-copiescheck-2-early-decommissioning.md)
- [copiescheck-3: a recovery without a WAL continued from a former store](bug-copiescheck-3-recovery-from-a-held-store.md)
- [core-1: a log at its key limit refuses new keys for a whole window](bug-core-1-keys-busy.md)
- [damage-1: a read that passes a damaged frame starts no repair](bug-damage-1-passed-damage.md)
- [damage-2: after a restart, an unrepairable frame failed every key lookup](bug-damage-2-unindexed-keys.md)
- [A keyed append that was delayed across a raise of the window was stored twice](bug-delayed-key-raised-window.md)
- [Archives lost cursors and null values](bug-design-review-archive-contents.md)
- [Damage in the last segment ended a store without a WAL](bug-design-review-damaged-last-segment.md)
- [The design review's leads about Kafka](bug-design-review-kafka.md)
- [A decommissioning finished before the node had made its archive](bug-design-review-pending-archive.md)
- [A log update was confirmed by another log, or accepted during a deletion](bug-design-review-update-by-name.md)
- [drills-2: an export omitted a lost first segment and exited with status 0](bug-drills-2-lost-first-segment.md)
- [durability-1: the last intact copy in an unusable import is never used for a repair](bug-durability-1-last-copy-in-an-import.md)
- [durability-2: the status is `healthy` after a repair has failed](bug-durability-2-status-omits-damage.md)
- [durability-3: a catch-up overwrites the last intact copy of a record](bug-durability-3-import-overwrites-last-copy.md)
- [early-creation: a log that is created right after a restore waits for an operator](bug-early-creation-after-a-restore.md)
- [early-restart: a restart right after `weir log recover` made a restored log wait again](bug-early-restart.md)
- [empty-produce: KafkaJS resolves sends that were not stored](bug-empty-produce-kafkajs.md)
- [equal-batch: a new KafkaJS batch is acknowledged as the retry of an equal one](bug-equal-batch-false-retry.md)
- [expiry-1: a recovery from a partly freed replica never completes its trim](bug-expiry-1-partial-trim.md)
- [expiry-2: after a restart, damage to an expired record hides the retained ones](bug-expiry-2-discarded-index.md)
- [extra-connection: a test counted connections during a renewal of the standby](bug-extra-connection-standby-renewal.md)
- [Publishers above a rate limit slowed the Kafka consumers of their token](bug-fetch-rate-limit-share.md)
- [field-1: a node forwards calls to another cluster](bug-field-1-foreign-cluster.md)
- [field-2: a node never joins through a DNS name of several addresses](bug-field-2-join-name.md)
- [A recovery under `--throttle-writers` never ended (flakes-1)](bug-flakes-1-throttle-between-rounds.md)
- [Leader load stays uneven at low rates (uneven-low-load) (open)](bug-flakes-2-low-load-balance.md)
- [`hung-disk-replaced` got `busy` on a loaded machine (flakes-3)](bug-flakes-3-checkpoint-waits-for-window.md)
- [A cold start admitted more than a slow disk could commit (cold-start) (open)](bug-flakes-4-cold-start.md)
- [A test of an unreadable last write fails at random](bug-flaky-last-write-test.md)
- [flow-1: a follower of a log with many idempotency keys installs snapshots forever](bug-flow-1-keyed-snapshot-loop.md)
- [flow-2: a leader with a hung disk stays while a follower needs its WAL](bug-flow-2-hung-leader.md)
- [flow-3: logs never commit after a restart with a lower backlog limit](bug-flow-3-lowered-backlog-limit.md)
- [flow-4: `weir status` exits with 0 for a log that cannot commit](bug-flow-4-stalled-log-status.md)
- [flow-5: a long recovery ignores retention and fills the disk](bug-flow-5-recovery-ignores-retention.md)
- [flow-6: `--throttle-writers` does nothing over many logs](bug-flow-6-throttle-over-many-logs.md)
- [foreign-frames: a recovery presented foreign frames as records of the log](bug-foreign-frames-inflated-end.md)
- [forgotten-dry-run: a recovery lost more than its dry run had shown](bug-forgotten-dry-run.md)
- [frames-1: another log's first block is served, and never repaired](bug-frames-1-foreign-first-block.md)
- [frames-2: a recovery without the WAL forgets keys that a raised window has extended](bug-frames-2-recovered-key-window.md)
- [frames-3: naming the unchanged idempotency window refuses keyed appends](bug-frames-3-unchanged-window.md)
- [fully-evicted: a replica without a WAL and without a local record was not found](bug-fully-evicted-without-wal.md)
- [A group log blocked the decommissioning of a fifth node](bug-group-log-blocks-decommissioning.md)
- [group-log-shrink: Kafka's group logs kept one replica in a cluster that had grown again](bug-group-log-shrink.md)
- [groups-1, groups-4: the fix of kafka-log-6 stored KafkaJS batches twice](bug-groups-1-rewound-duplicate.md)
- [An unfinished deletion deleted later offsets (groups-2, groups-3)](bug-groups-2-unfinished-deletion.md)
- [guards-1: silent connections to the peer port keep a node out of its cluster](bug-guards-1-silent-peer-connections.md)
- [guards-2: lookups of a frequent key take twice the memory limit](bug-guards-2-frequent-key.md)
- [guards-3: a valid token gets 401 instead of 503](bug-guards-3-unchecked-token.md)
- [guards-4, guards-9: connections without a token exceed the memory limit and evict publishers](bug-guards-4-9-anonymous-connections.md)
- [guards-5: the refusal of one long name exceeds the memory limit](bug-guards-5-long-name.md)
- [guards-6: idle streams of a revoked token never end](bug-guards-6-idle-revoked-calls.md)
- [guards-7: queued Kafka requests are outside every budget](bug-guards-7-queued-kafka-requests.md)
- [guards-8: a malformed HTTP request deletes a log or gets 500](bug-guards-8-unclean-path.md)
- [handover-1: a hand-over to very slow followers fails appends (open)](bug-handover-1-slow-successor.md)
- [hard-links: logs wait for an operator after `cp -al` and a crash (open)](bug-hard-links-false-restore.md)
- [history-1: a follower with a hung disk blocks an election (open)](bug-history-1-hung-voter.md)
- [history-2: a move to a hung disk blocks later repairs](bug-history-2-stalled-move.md)
- [history-3: a power loss during a slow fsync makes a directory suspect](bug-history-3-slow-fsync-suspect.md)
- [history-4: a new reader of an existing log gets `ErrNotFound`](bug-history-4-outdated-route.md)
- [imports-2: the export of an intact archive without a WAL exits with status 1](bug-imports-2-false-export-error.md)
- [incidents-2: `--to-time` stopped at a seal that a trim had removed](bug-incidents-2-to-time-stops-at-a-trimmed-seal.md)
- [incidents-3: one dead address of the endpoint stopped the backup for 140 s](bug-incidents-3-dead-address.md)
- [incidents-4 and scale-5: connections to the store used up the file descriptors](bug-incidents-4-store-connections.md)
- [incidents-5: a deletion on a hung mount blocked all catalog changes of its node](bug-incidents-5-deletion-blocks-the-catalog.md)
- [incidents-6 and incidents-7: calls on a hung mount never ended](bug-incidents-6-hung-mount.md)
- [incidents-8: one failed fsync of a directory stopped a log's segment objects](bug-incidents-8-failed-directory-sync.md)
- [inodes-exhausted: the status does not name a disk without free inodes (open)](bug-inodes-exhausted.md)
- [journal-1: two recoveries of one copy repeat log IDs and generations](bug-journal-1-repeated-recovery.md)
- [journal-10: a delayed plain request takes effect late (partly open)](bug-journal-10-plain-requests.md)
- [journal-11: a cluster without a replica of the catalog cannot be recovered](bug-journal-11-lost-catalog-voter.md)
- [journal-12: a shorter retention frees nothing on a full disk](bug-journal-12-retention-on-a-full-disk.md)
- [journal-13: a snapshot does not converge while its source's fsyncs keep stalling](bug-journal-13-stalling-source.md)
- [journal-14: logs wait at a failover for a follower with a full backlog (open)](bug-journal-14-reserve-at-failover.md)
- [journal-15: a hand-over misses deadlines when all fsyncs are slow (open)](bug-journal-15-slow-fsyncs-everywhere.md)
- [journal-16: logs with live idempotency keys resume late after a power loss (open)](bug-journal-16-start-with-keys.md)
- [journal-17: logs with a majority stalled for 9.1 s during a large repair (partly reproduced)](bug-journal-17-stall-during-a-repair.md)
- [journal-18: balancing has no cluster-wide limit](bug-journal-18-moves-at-once.md)
- [journal-19: publishers that restart together miss their deadlines (partly open)](bug-journal-19-publishers-restart.md)
- [A salvaged log stored a Kafka producer's records twice](bug-journal-2-salvaged-producer-clock.md)
- [journal-20: stuck readers make every read busy](bug-journal-20-stuck-readers.md)
- [journal-21: memory outside every budget, and shares above the limit (partly open)](bug-journal-21-uncharged-memory.md)
- [journal-22: a live majority waits after torn writes or `chmod -R` (partly open)](bug-journal-22-waits-after-a-crash.md)
- [journal-23: deadlines are missed while no majority is fast (partly open)](bug-journal-23-no-fast-majority.md)
- [journal-24: an overload of large appends reaches quiet logs](bug-journal-24-quiet-logs.md)
- [journal-25: a cut-off node accepts a revoked token, and deleted records stay in reused files (partly open)](bug-journal-25-revocation-and-reuse.md)
- [journal-26: a write error can be lost with over 8,192 open files](bug-journal-26-lost-write-error.md)
- [journal-27: `weir status` misjudges moves and recovery times](bug-journal-27-status-of-moves.md)
- [journal-28: without a page cache, each WAL entry is one disk request (open)](bug-journal-28-no-page-cache.md)
- [journal-29: `weir verify` passes for what it has not checked](bug-journal-29-early-verify.md)
- [journal-3: records were missing under a retention of 120 s (not reproduced)](bug-journal-3-early-removal.md)
- [journal-4: a block-level rollback loses appends (open)](bug-journal-4-untraced-rollback.md)
- [journal-5: a restored majority continues without a recovery generation](bug-journal-5-restored-majority.md)
- [journal-6: a leader follows the former limits after a raise](bug-journal-6-raised-limits.md)
- [journal-7: a former majority keeps acknowledging after a forced operation (open)](bug-journal-7-former-majority.md)
- [journal-8: forced operations are not recorded at cluster version 1](bug-journal-8-cluster-version-1.md)
- [journal-9: a retried cursor update takes effect twice](bug-journal-9-cursor-retry.md)
- [Added partitions kept a former retention](bug-kafka-groups-1-concurrent-extension.md)
- [A commit reached another topic](bug-kafka-groups-10-commit-to-another-topic.md)
- [The name of a partition resolved as a topic](bug-kafka-groups-2-partition-as-topic.md)
- [An unavailable partition stops a starting consumer (open)](bug-kafka-groups-3-unavailable-partition.md)
- [Deleting one log hid other partitions](bug-kafka-groups-4-hidden-partitions.md)
- [A group needed rights on a deleted topic](bug-kafka-groups-5-former-topic.md)
- [A reset to the earliest offset moved a group to the end](bug-kafka-groups-6-reset-to-earliest.md)
- [A topic change planned on a stale catalog](bug-kafka-groups-7-stale-catalog.md)
- [A token added a partition to a foreign topic](bug-kafka-groups-8-foreign-partition.md)
- [A refused DeleteGroups had deleted the offsets](bug-kafka-groups-9-refused-deletion.md)
- [Java's producer stored records twice after a freeze](bug-kafka-log-1-java-duplicates.md)
- [Kafka clients stayed on a node that had lost the leader](bug-kafka-log-2-isolated-node.md)
- [A different batch was acknowledged as a retry](bug-kafka-log-3-false-retry.md)
- [A default franz-go producer hung after a burst](bug-kafka-log-4-oversized-produce.md)
- [Fetch reported an end below acknowledged records](bug-kafka-log-5-stale-fetch.md)
- [KafkaJS drops records and then fails every send (open)](bug-kafka-log-6-kafkajs-rewind.md)
- [A Fetch response exceeded `max_bytes`](bug-kafka-log-7-fetch-max-bytes.md)
- [A Sarama consumer skips records after a forced recovery](bug-kafka-log-8-sarama-truncation.md)
- [The acknowledgement of a retry had no append time](bug-kafka-log-9-retry-append-time.md)
- [late-commit: a refused change of a topic takes effect](bug-late-commit-refused-topic-change.md)
- [A leader with 5% packet loss sometimes handed over too late](bug-late-verdict-on-packet-loss.md)
- [ledgercheck-1: the repeat of a lost record was acknowledged as a duplicate](bug-ledgercheck-1-keys-of-a-lost-prefix.md)
- [ledgercheck-2: a recovery from a replica on loan dropped the uploaded history](bug-ledgercheck-2-recovery-from-a-loan.md)
- [limits-1: a returning zone costs more appends than a lost one (open)](bug-limits-1-returning-zone.md)
- [limits-2: records wait 13 s after a node's return](bug-limits-2-two-rounds.md)
- [lost-prefix-hint: a read in a lost prefix names an offset that fails too (open)](bug-lost-prefix-hint.md)
- [maintenance-1: a decommissioned node evicts its successor](bug-maintenance-1-decommissioned-node-rejoins.md)
- [memory-outside-shares: some buffers belong to no share of the memory limit](bug-memory-outside-shares.md)
- [missing-copy: a restore emptied a log that was in none of the copies](bug-missing-copy.md)
- [A move never ended beside a voter with a full disk](bug-move-livelock-full-successor.md)
- [offsetcheck-1: a plain cursor update still lowered a cursor that was being raised](bug-offsetcheck-1-overlapping-cursor-updates.md)
- [offsetcheck-2: a producer stalls on a recreated topic with many partitions](bug-offsetcheck-2-many-recreated-partitions.md)
- [offsetcheck-3: consumers of an empty recreated topic stop when its predecessor is undeleted](bug-offsetcheck-3-undelete-after-an-empty-successor.md)
- [offsetcheck-4: consumers cannot read a recreated topic that was recovered without records](bug-offsetcheck-4-recovery-of-an-empty-successor.md)
- [offsets-1: a change of a topic that was being deleted was acknowledged](bug-offsets-1-update-during-deletion.md)
- [operations-1: an undeleted partition of a protected topic is not protected](bug-operations-1-undeleted-partition.md)
- [operations-2: a restore into the source's own cluster ignored `--object-store`](bug-operations-2-restore-ignores-a-copy.md)
- [operations-3: `weir restore --log` took another cluster's log for a deleted one](bug-operations-3-restore-selects-another-cluster.md)
- [operations-5: the backup lacks the cursors of an empty log from v0.3.0](bug-operations-5-cursor-of-empty-log.md)
- [operations-6: one undeleted log kept a copied backup from restoring any log](bug-operations-6-origin-in-a-copied-backup.md)
- [operations-8: `--to-time` restored a former, lower retention](bug-operations-8-to-time-takes-a-lower-retention.md)
- [operations-9: `--to-time` took the predecessor of a cluster, and revived a revoked token](bug-operations-9-to-time-selects-the-predecessor.md)
- [operator-1: a returning node destroys a recovered cluster](bug-operator-1-returning-node.md)
- [operator-10: `weir verify` accepts missing segments](bug-operator-10-unlinked-segment.md)
- [operator-11: a cluster that is copied to new addresses never starts](bug-operator-11-new-addresses.md)
- [operator-12: an interrupted `log delete --force` never finishes](bug-operator-12-interrupted-deletion.md)
- [operator-2: copies that were taken one node at a time cannot be restored](bug-operator-2-staggered-backups.md)
- [operator-3: `log recover` continues from a damaged store](bug-operator-3-damaged-survivor.md)
- [operator-4: restored nodes serve an old history of a log that has moved](bug-operator-4-forked-cluster.md)
- [operator-5: `log recover` drops every cursor](bug-operator-5-lost-cursors.md)
- [operator-6: `log recover` truncates a log whose majority has returned (open)](bug-operator-6-returning-majority.md)
- [operator-7: a returning volume deletes a log's only copy](bug-operator-7-returning-volume.md)
- [operator-8: a decommissioning abandons a log's only copy](bug-operator-8-decommissioned-copy.md)
- [operator-9: a lowered retention age removes records without `--yes`](bug-operator-9-unconfirmed-retention.md)
- [operations-4: without the object store, a smaller log gave up its last readable copies](bug-operations-4-shrink-without-store.md)
- [The origin of a deleted log was collected within that log's restore window](bug-origin-of-a-deleted-log.md)
- [page-1 to page-8: faults of the status page (open)](bug-page-1-status-page.md)
- [page-4: the status is healthy while the backup breaks its promise](bug-page-4-late-backup-problem.md)
- [probe-aliasing: a leader with a small CPU quota was not replaced](bug-probe-aliasing-cpu-quota.md)
- [procedures-1: `log recover` keeps a store without its first segment](bug-procedures-1-missing-first-segment.md)
- [procedures-2: a later replica's segments enter an old archive](bug-procedures-2-mixed-archive.md)
- [procedures-3: `weir verify` accepts a segment that was replaced](bug-procedures-3-replaced-segment.md)
- [procedures-4: `log recover` cannot repair an inherited store](bug-procedures-4-repair-without-peer.md)
- [procedures-5: a former majority on v0.2.0 never stops once the cluster version is 3](bug-procedures-5-removed-older-nodes.md)
- [procedures-6: a replica on an inherited store without its first segment never catches up](bug-procedures-6-inherited-store-without-front.md)
- [publishers-1, publishers-2: successes through the entry node hid a wrong route](bug-publishers-1-hidden-route-failures.md)
- [publishers-3: a cancelled keyed append blocked its log until its deadline](bug-publishers-3-cancelled-append.md)
- [publishers-4: no timely failover after the round trip between zones has risen (open)](bug-publishers-4-risen-round-trip.md)
- [publishers-5: unknown names blocked the lookups of existing logs](bug-publishers-5-blocked-lookups.md)
- [publishers-6, publishers-7: appends were refused for a token that the file no longer had](bug-publishers-6-replaced-token.md)
- [publishers-8: an entry node in another region triples the latency (open)](bug-publishers-8-distant-entry-node.md)
- [publishers-9: a reader needed 3 s to bypass a cut link to its entry node](bug-publishers-9-reader-on-entry-session.md)
- [The race detector crashed in virtual time](bug-race-detector-crash.md)
- [record-1: a Kafka read-ahead panics when the node closes its replicas](bug-record-1-read-ahead-panic.md)
- [record-2: weir verify fails on a healthy log whose records leave the disk meanwhile (open)](bug-record-2-verify-behind-a-trim.md)
- [records-1: after a restart, a torn write in a recycled WAL file makes the node suspect](bug-records-1-unscanned-spares.md)
- [records-2: a raised idempotency window does not extend the live keys](bug-records-2-raised-window.md)
- [records-3: a leader with a stalled disk and one cut link is never replaced](bug-records-3-stalled-leader-with-cut-link.md)
- [records-4: a leader whose gRPC port nobody reaches keeps its logs](bug-records-4-unreachable-grpc-port.md)
- [recovered-keys: a recovery did not report the loss of the whole key directory](bug-recovered-keys.md)
- [`log recover` overlooked nodes that had returned up to 300 ms earlier](bug-recovery-during-a-backoff.md)
- [recovery-offset: `log recover --yes` continues from an earlier offset than it has shown](bug-recovery-offset-below-its-plan.md)
- [`log recover` was refused just after a recovery of the catalog](bug-recovery-refused-after-catalog.md)
- [refused-retry: a real Kafka retry is refused as a new send (open)](bug-refused-retry-short-timeout.md)
- [refusing-leader: a new Go client cannot reach a leader that refuses new connections](bug-refusing-leader-new-connections.md)
- [relay-link: a node keeps a failed tunnel whose relay it does not suspect (open)](bug-relay-link-unmonitored-tunnel.md)
- [relays-1: Sarama keeps asking a former coordinator for offsets](bug-relays-1-sarama-former-coordinator.md)
- [relays-2: a frozen relay stops forwarded calls for 13 s](bug-relays-2-frozen-relay.md)
- [removals-1, removals-2: the survivor of an undone recovery served its records](bug-removals-1-undone-recovery.md)
- [removals-4: a log that is created before its restored nodes start waits for an operator (open)](bug-removals-4-creation-before-a-restore.md)
- [removals-5: another directory of a survivor's node joined the recovered log](bug-removals-5-later-directory.md)
- [removals-6: a stopped node of v0.2.0 is removed without the wait for its archives](bug-removals-6-unreported-archives.md)
- [replicas-1: a damaged replica was deleted while another voter lacked its records](bug-replicas-1-early-renewal.md)
- [replicas-2: a candidate waited for its own former ID](bug-replicas-2-own-former-id.md)
- [replicas-3: a renewed replica supplied no history](bug-replicas-3-source-by-node.md)
- [replicas-4: a loan never ended if its node returned with a damaged replica](bug-replicas-4-damaged-return.md)
- [replicas-5: a node that was cut off on its peer port got no loan and no repair](bug-replicas-5-disconnected-peer-port.md)
- [replicas-6: retention and keyed appends stopped after a loan and the loss of the catalog's majority](bug-replicas-6-loan-without-key-files.md)
- [replicas-7: no spare after a loss during a decommissioning](bug-replicas-7-loss-during-decommissioning.md)
- [saturated-election: no leader while a fetch saturates a needed voter's link](bug-saturated-election.md)
- [replicas-8: a full disk kept the replicas that had moved away](bug-replicas-8-moved-replica-on-a-full-disk.md)
- [replicas-9: a tail deleted the intact segments of an inherited store](bug-replicas-9-inherited-segments.md)
- [rest-window: the start of a snapshot delayed a busy disk's commits by over 40 ms](bug-rest-window-overshoot.md)
- [restored-offset: the recovery of a restored sole replica reports a wrong offset](bug-restored-offset-of-a-sole-replica.md)
- [restores-1, restores-4, restores-6: the carry-over was skipped, blocked a recovery, or undid a later change](bug-restores-1-carry-over.md)
- [restores-2, restores-5: a dropped replica deleted records that its log no longer had](bug-restores-2-shared-offset.md)
- [restores-3: two restores of one copy assigned the same node IDs and replica IDs](bug-restores-3-repeated-ids.md)
- [restores-7: a restored node that waited for the catalog blocked its recovery](bug-restores-7-waiting-node.md)
- [empty-send: KafkaJS resolves a send that it has not sent (open)](bug-empty-send-kafkajs.md)
- [finale-1: the confirmation of a silent leader stalled producers (fixed)](bug-finale-1-slow-metadata.md)
- [ledger-1: the Go client appends to another cluster](bug-ledger-1-client-in-other-cluster.md)
- [ledger-2: the parents of a new data directory are not durable](bug-ledger-2-created-parents.md)
- [ledger-3: a leader that missed a raised window keeps using the former one](bug-ledger-3-stale-key-window.md)
- [ledger-4: a forwarder's retries renewed the send time of a keyed append (fixed)](bug-ledger-4-renewed-send-time.md)
- [ledger-5: a keyed append waited until its deadline at a new leader (fixed)](bug-ledger-5-refused-for-a-whole-term.md)
- [ledger-6: a shrink kept the replicas on full disks (fixed)](bug-ledger-6-shrink-onto-full-disks.md)
- [masked-mutation: the seeds missed a mutation that a second check hid (fixed)](bug-masked-mutation.md)
- [monitor-1: a shrink beside a slow node gave one zone the majority (fixed)](bug-monitor-1-shrink-lost-a-zone.md)
- [monitor-2: `weir log recover` forced the recovery of a log that committed (fixed)](bug-monitor-2-needless-recovery.md)
- [remnant-1: a recovery served a foreign start of several blocks](bug-remnant-1-foreign-start.md)
- [retried-commit: librdkafka repeats an asynchronous commit after a later one (open)](bug-retried-commit-librdkafka.md)
- [retries-1: a leader that had just started stored a delayed keyed append again](bug-retries-1-send-time-before-start.md)
- [review-1: a forced recovery dropped the evicted records](bug-review-1-local-start-as-trim.md)
- [review-2, connectors-5: a restore or `undelete --as` uses the offsets of a name again](bug-review-2-restored-offsets.md)
- [review-leads-1: a dry run of `log recover` deletes segments](bug-review-leads-1-dry-run-deletes.md)
- [review-leads-2: `--replicas 1` keeps a damaged replica](bug-review-leads-2-damaged-last-replica.md)
- [review-leads-3: a node without its catalog files deletes what it must archive](bug-review-leads-3-lost-catalog-files.md)
- [review-leads-4: `log recover --yes` omits a paused node](bug-review-leads-4-omitted-node.md)
- [review-leads-5: a majority that returns during `log delete --force` archives nothing](bug-review-leads-5-deletion-without-archive.md)
- [A stale node created a group log with one replica](bug-review-leads-6-group-log-replicas.md)
- [roster-2: KafkaJS consumers stop after two minutes without a coordinator (open)](bug-roster-2-long-split.md)
- [roster-3: a listing omitted the groups of a coordinator that had moved behind a cut link](bug-roster-3-stale-coordinator.md)
- [runbooks-1: a rolling restart that turns the backup on never ends](bug-runbooks-1-rolling-backup.md)
- [runbooks-1: copies that started beside their originals stopped the cluster](bug-runbooks-1-running-copy.md)
- [runbooks-2: a restore during the upgrade reuses offsets without a recovery](bug-runbooks-2-older-candidate.md)
- [runbooks-2: a later partition of a protected topic is not protected](bug-runbooks-2-unprotected-partition.md)
- [runbooks-3: a rate limit ends a gRPC Tail at a follower (open)](bug-runbooks-3-rate-limited-tail.md)
- [runbooks-3: a forced deletion leaves no archive on nodes of v0.2.0](bug-runbooks-3-unarchived-forced-deletion.md)
- [runbooks-4: the catalog's recovery on one or two restored nodes times out, or recovers logs silently](bug-runbooks-4-restore-of-few-nodes.md)
- [runbooks-4: the redundancy metrics omit a log that has one voter left (open)](bug-runbooks-4-silent-redundancy-metrics.md)
- [runbooks-5: weir_logs_without_spare is stale for idle logs (open)](bug-runbooks-5-stale-spare-metric.md)
- [runbooks-6: after a recovery of the catalog, a protected log refuses a longer retention (open)](bug-runbooks-6-protected-raise.md)
- [runbooks-7: the memory rule of the upgrade from v0.3.0 is too low for cursors (open)](bug-runbooks-7-cursor-memory.md)
- [runbooks-8: the longest archive lacked the newest records](bug-runbooks-8-split-archive.md)
- [sarama-recreation, confirm-13: an empty recreated log has two first offsets](bug-sarama-recreation-first-offset.md)
- [scale-1: two full followers stopped a log for good](bug-scale-1-full-followers.md)
- [scale-2: one log at 40 MB/s outruns its backup](bug-scale-2-busy-log.md)
- [scale-3: idle nodes with many logs miss the 30 s for a spare (open)](bug-scale-3-loans-of-many-logs.md)
- [seal-1: a power loss destroyed an index that was already durable](bug-seal-1-index-durability.md)
- [seed-failures: two of about 10,000 seeds fail](bug-seed-failures.md)
- [silent-exit: a node ended without a message](bug-silent-exit.md)
- [silent-original: a copy deleted the evicted records of its stopped original](bug-silent-original.md)
- [status-follower-port: the status calls a log unavailable whose follower has no reachable gRPC port](bug-status-follower-port.md)
- [seeded-1: one full or hung disk stops a log whose other replicas are slower](bug-seeded-1-degraded-successor.md)
- [seeded-2: the status calls a running node unreachable](bug-seeded-2-stale-connection.md)
- [skipped-response: an isolated node omits one response, and a Java producer hangs](bug-skipped-response-java-hang.md)
- [slow-deletion: a deletion timed out beside a hung disk](bug-slow-deletion-beside-a-hung-disk.md)
- [snapshot-commits: a snapshot delayed a busy disk's commits by up to twice their target](bug-snapshot-commits.md)
- [space-1: damage in expired records blocks the move of a sole replica](bug-space-1-expired-damage-of-a-sole-replica.md)
- [space-2: intact records after unrepaired damage are unreadable](bug-space-2-records-behind-damage.md)
- [stalls-1: a disk that hangs while its WAL is idle looks healthy](bug-stalls-1-hung-seal.md)
- [static-member: the only static librdkafka member is fenced](bug-static-member-fenced.md)
- [stopped-clock: the watchdog of virtual time took a busy machine for a deadlock](bug-stopped-clock-starved-bubble.md)
- [storage-1: damage in expired records blocks repairs](bug-storage-1-expired-damage.md)
- [storage-2: outside ext4 and XFS, a node with a corrupt WAL never starts](bug-storage-2-rejoin-without-syncfs.md)
- [storage-3: on full disks, a deleted log returns after a restart](bug-storage-3-deleted-log-returns.md)
- [storage-4: key lookups miss records after the repair of over 4 GiB](bug-storage-4-long-segment.md)
- [storage-5: a power loss on slow disks needs `log recover`](bug-storage-5-unwritten-extent.md)
- [storage-6: on Btrfs, a full disk ends every node (partly open)](bug-storage-6-copy-on-write.md)
- [storage-7: a kill on Btrfs looks like a restore](bug-storage-7-fallocate-times.md)
- [storage-8: one damaged byte makes a log of one replica unrecoverable](bug-storage-8-damaged-key.md)
- [storage-9: a lowered retention is exceeded several times over](bug-storage-9-lowered-retention.md)
- [KafkaJS stopped at a node that could not check its token](bug-subscribers-1-unchecked-token.md)
- [subscribers-2: one cut link stops the calls that a node forwards over it](bug-subscribers-2-cut-link.md)
- [subscribers-3: a librdkafka member with `read_uncommitted` abandons its partitions](bug-subscribers-3-read-uncommitted.md)
- [subscribers-4: commits to an unavailable partition expire the session](bug-subscribers-4-commits-delay-heartbeats.md)
- [Starting consumers stay on an isolated bootstrap server (open after a reconnection)](bug-subscribers-5-isolated-bootstrap-server.md)
- [subscribers-6: a change of coordinator during a rebalance leaves a member without a consumer](bug-subscribers-6-member-without-consumer.md)
- [`weir read --follow --cursor` exited during an outage](bug-subscribers-7-follow-with-cursor.md)
- [The audit record of a change through Kafka had no address](bug-subscribers-8-audit-address.md)
- [Kafka consumers lose a log on the smaller side of a network partition (open)](bug-subscribers-9-smaller-side.md)
- [survivors-1: the survivor of an interrupted recovery was archived](bug-survivors-1-interrupted-recovery.md)
- [survivors-2: a catalog from a lagging node archives a log's only replica](bug-survivors-2-lagging-catalog.md)
- [thaw-busy: a new leader on busy disks keeps answering `busy`](bug-thaw-sustained-busy.md)
- [to-time-clock: `--to-time` kept records with later timestamps](bug-to-time-clock.md)
- [torn-archive: a torn tail made the export of an archive fail](bug-torn-archive-unsynced-tail.md)
- [transfers-1: slow fsyncs outside the quorum turned an overload's busy into timeouts](bug-transfers-1-queue-as-latency.md)
- [transfers-2: a quorum with a full disk replaced a stalled leader, and reads stopped](bug-transfers-2-election-with-a-full-voter.md)
- [transfers-3: a failover on slow disks takes over 5 s (open)](bug-transfers-3-slow-failover.md)
- [trims-1, trims-2, trims-5: a recovered catalog takes effect before its carry-over](bug-trims-1-pending-carry-over.md)
- [trims-4: a size limit that is lowered during an upgrade gets no marks](bug-trims-4-marks-after-upgrade.md)
- [two-lossy-replicas: appends rarely miss beside two replicas with packet loss (open)](bug-two-lossy-replicas.md)
- [unchecked-drop, inherited-drop: stores were deleted without a check of their objects](bug-unchecked-drop.md)
- [undeleted-history: the objects of a history that a rollback has discarded stay in the store (open)](bug-undeleted-history.md)
- [Recoveries got less than their share of a disk (uneven-disk-shares)](bug-uneven-disk-shares.md)
- [unknown-producer: an idempotent librdkafka producer stops after a failover](bug-unknown-producer-librdkafka.md)
- [unlisted-cursor: a group's listing and deletion miss a cursor from `weir cursor set` (partly open)](bug-unlisted-cursor-group-deletion.md)
- [unrecorded-recovery: a shrink after a recovery at cluster version 1 was recorded as a recovery](bug-unrecorded-recovery-and-shrink.md)
- [unseen-leader: the status called a log unavailable that took appends](bug-unseen-leader-false-unavailable.md)
- [upgrades-1: a shrink after a restore is recorded as a recovery of the catalog](bug-upgrades-1-false-recovery.md)
- [upgrades-2: a new address of the catalog's only voter cuts off the other node](bug-upgrades-2-address-change.md)
- [upgrades-3: `chown -R` during an upgrade from v0.1.0 stops every log (partly open)](bug-upgrades-3-chown-after-v0.1.0.md)
- [upgrades-4: a concurrent deletion fails `weir verify` and `weir status`](bug-upgrades-4-concurrent-deletion.md)
- [upgrades-5: `weir node decommission` succeeded while the node had a log's only copy](bug-upgrades-5-early-decommissioning.md)
- [upgrades-6: a restored node archives an intact log whose replica has left and returned](bug-upgrades-6-needless-archive.md)
- [upgrades-7: `weir node drain` printed "leads no logs" for a node that led one](bug-upgrades-7-early-drain.md)
- [vault-1: a recovery passed over the longest history if it ended in another log's block](bug-vault-1-foreign-last-block.md)
- [vault-2: `weir archive export --data-dir` failed on a read-only mount (fixed)](bug-vault-2-read-only-export.md)
- [wal-1: a torn write during recovery hides a damaged last write](bug-wal-1-torn-replacement.md)
- [A new log with a live majority answered `busy`](bug-weakened-tests-new-log-busy.md)
- [An oversized append got `ErrTimeout`](bug-weakened-tests-oversized-append.md)
- [Tests that were weakened or failed at random (partly open)](bug-weakened-tests.md)
