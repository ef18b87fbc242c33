# access-1: one consumer's refused cursor hides a deletion or recovery from another

- **Found by** the independent test of the clients' fixes: a consumer with an open reader at 50 stored 50 in a recreated or recovered log, and skipped its first records.
- **Cause:** another consumer's offset from inside a batch was attributed to the oldest reader. Its refusal marked that reader as told, and the next
  `NewReader` forgot it. Likewise, one consumer's error advanced the recovery generation of all offsets from pages and closed readers.
- **Fix:** only `Next` ends a reader for everyone. A refused `SetCursor` ends it for that cursor's name. Remembered offsets and ranges have their generation,
  so the rules of [callers-5](bug-callers-5-shared-offset.md), and its limits, apply to recoveries too. A call names the earliest generation that may be its own.
- **Cost:** an outdated reader that is never closed causes one refusal for each cursor name, instead of one in all.
- **Tests:** `TestRefusalOfOneCursorEndsNoReaderOfAnother`, `TestEveryCursorLearnsOfTheRecovery`, `TestEveryHolderOfAnOffsetLearnsOfTheRecovery`.
