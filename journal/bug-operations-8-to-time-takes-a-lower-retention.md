# operations-8: `--to-time` restored a former, lower retention

**Found by** an independent test, operations-8.

**Symptom.** A retention was lifted during an outage of the store. A copy from a later time of that outage had the former limit, which removed 920 of its 1,000 records.

**Cause.** The settings were those of the last catalog object before the time.

**Fix.** The catalog does not record when a setting has changed. So each limit is the higher one of the objects before and after the time, and either one's protection counts.

**Test.** `TestRestoreToATimeKeepsARetentionThatWasRaisedDuringAnOutage`.

**Cost.** A copy can have a raise or a protection that followed the requested time.
