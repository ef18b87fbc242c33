# bucket-6 and confirm-7: a lost or damaged tail object stays so

- **Found by** an independent test, bucket-6 and confirm-7. A restore returned 100 of 1,000 records, because one tail object was lost before its node's restart, or damaged.
- **Cause:** a node knew its tail objects only in memory, and only listed them.
- **Fix:** a leader relies only on the tail objects of its own process and term, and replaces the others by segment objects after a minute. That needs no stored list, and covers a node that never returns. It reads each of its own back
  after 30 s, unless segment objects cover it by then, and a random one with each listing. A failed verification makes the leaders read all objects of its logs. The audit now replaces key objects too, which was the known issue lost-key-object.
- **Cost:** one GET of each tail object, and one segment object for each active log after a change of its leader.
- **During a copy:** the segment objects of a log that still copies a former history would come too late, so it repeats its tail objects instead: after a loss, and a minute after a change of its leader. The logs of a node share those objects.
  Each such change costs another upload of all that the log has after its former history. The node's audit of tail objects waits meanwhile, and a failed put begins the log again.
- **Left:** a log whose leader changes more often than once a minute keeps postponing it.
- **Tests:** `TestLostOrDamagedTailIsReplaced`, `TestLostTailIsReplacedWhileTheHistoryIsCopied`, `TestLostTailOfAFormerLeaderIsReplacedWhileTheHistoryIsCopied`, `TestLostKeyObjectIsUploadedAgain`.
