# monitor-1: a shrink beside a slow node gave one zone the majority (fixed)

- **Found by** the independent test of the fix of [ledger-6](bug-ledger-6-shrink-onto-full-disks.md), which caused it, in 2 of 2 runs on real processes. Five replicas in three
  zones shrank to three while the only node of one zone had slow fsyncs. All 12 logs ended in two zones, and the loss of one zone stopped 6.
- **Cause:** any unhealthy voter was removed before zones were considered. Balancing restores the zone only once that node is stable again.
- **Fix:** an unhealthy voter is removed first only if that costs no zone, or if the unhealthy voters could otherwise be the majority.
- **Cost:** under load, a shrink can still wait for a slow node that is the last of its zone.
- **Test:** `TestShrinkingLogKeepsTheZoneOfAnUnhealthyNode`.
