# page-1 to page-8: faults of the status page (open)

**Found by** an independent test in a browser. [page-4](bug-page-4-late-backup-problem.md) is fixed.

| ID | Symptom | Cause |
|---|---|---|
| page-1 | A consumer that is 100 records behind in each of 50 logs is absent, beside ten that are 115 behind in one log | `compareConsumers` ranks by a consumer's worst log, and the page shows ten rows without saying so |
| page-2 | A node with slow fsyncs is reported with nine idle logs and one of its three loaded ones | `rankLogs` does not rank by load |
| page-3 | An open dialog shows a leader 50 s after all the log's nodes have died. On a phone it covers the warning | Not examined |
| page-5 | A cursor at 10 in a log that retains 2,847 to 3,000 has a lag of 2,990, with no sign that it has missed records | The lag ignores the first offset |
| page-6 | A name of 77 characters pushes all numbers out of a window of 1,280 px | Not examined |
| page-7 | Persian text and joined emoji are shown as hex. Two cursors that differ by a space look equal | U+200C and U+200D count as unprintable, and spaces collapse |
| page-8 | The keyboard focus jumps from a log's third consumer to its first within 6 s | Not examined |

**Expected failures:** `TestFirstConsumersIncludeTheOneWithTheHighestTotalLag` (page-1), `TestProblemOfASlowNodeNamesItsLoadedLog` (page-2), `TestConsumerLagOmitsRecordsThatRetentionHasRemoved` (page-5). The others show only in a browser.
