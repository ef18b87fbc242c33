# review-2, connectors-5: a restore or `undelete --as` uses the offsets of a name again

- **Found by** independent tests, review-2 and connectors-5. A consumer of a deleted log went on in the restored log of that name, and skipped its first records.
- **Cause:** a restore compared only its next offset with the name's used offsets. The restored records keep those of their source.
- **Fix:** `CheckRestoredOffsets` runs for every restored log, in the trial and at the commit. It refuses unless the log returns under its own name in its own cluster, or its records
  lie above or below all that the name and the Kafka partition have used. The catalog keeps each deleted name's lowest offset and the source of its restored copies, so a copy can be deleted and restored again.
- **The way out** is `--as`. A cluster's restore cannot rename, so it leaves out a log whose name is unavailable and whose copy exists.
- **Rejected:** new offsets for the restored records would break the source's consumers, and the hash chain. Refusing by `commonOffset` would refuse every name after a recovery of the catalog.
- **Cost:** a name that was deleted below cluster version 5, or that is only in the Bloom filter, is refused for any records below its end.
- **Tests:** `TestUndeleteUnderAnotherNameRepeatsNoOffsetOfThatNameOrPartition`, `TestRestoreOfAClusterRepeatsNoOffsetAndHidesNoTopic`, `TestSuccessorsOfATopicShareNoOffset`.
