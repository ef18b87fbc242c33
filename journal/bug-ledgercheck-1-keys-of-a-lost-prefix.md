# ledgercheck-1: the repeat of a lost record was acknowledged as a duplicate

- **Found by** an independent recorded check with random forced recoveries, ledgercheck-1.
- **Symptom:** after `weir log recover --from` a survivor with only a tail, 40 repeats of lost records got `duplicate: true`, and none was stored.
- **Cause:** the lost prefix was removed like a trim, after which keys stay live.
- **Fix:** the leader proposes the existing entry that expires the keys below an offset, before the entry that begins the history. No format changes.
- **Test:** `TestRepeatOfARecordThatARecoveryHasLostBeforeATailIsStored`.
- **Cost:** the keys of records that retention had removed before the lost ones end too. The command reports that.
- **Not chosen:** changing the checkpoint of the survivor. The entries after it would then be sequenced differently than they were acknowledged.
