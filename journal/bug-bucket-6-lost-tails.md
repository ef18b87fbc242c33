# bucket-6 and confirm-7: a lost or damaged tail object stays so

- **Found by** an independent test, bucket-6 and confirm-7. A restore returned 100 of 1,000 records, because one tail object was lost before its node's restart, or damaged.
- **Cause:** a node knew its tail objects only in memory, and only listed them.
- **Fix:** a leader relies only on the tail objects of its own process and term, and replaces the others by segment objects after a minute. That needs no stored list, and covers a node that never returns. It reads each of its own back
  after 30 s, unless segment objects cover it by then, and a random one with each listing. A failed verification makes the leaders read all objects of its logs. The audit now replaces key objects too, which was the known issue lost-key-object.
- **Cost:** one GET of each tail object, and one segment object for each active log after a change of its leader.
- **Left:** a log that is still copying a former history repeats its tail objects instead, and only after the audit or a verification has found a loss. Those of its former leaders have no audit until the copy ends (`TestLostTailOfAFormerLeaderIsReplacedWhileTheHistoryIsCopied`). Repeating them after each change of leaders would cost a tail object for each log of a restored cluster. A log whose leader changes more often than once a minute keeps postponing it.
- **Tests:** `TestLostOrDamagedTailIsReplaced`, `TestLostTailIsReplacedWhileTheHistoryIsCopied`, `TestLostKeyObjectIsUploadedAgain`.
