# bucket-9: a full store was never collected

- **Found by** an independent test, bucket-9. A log that was deleted 9 days earlier stayed in a full store, so uploads never resumed.
- **Cause:** a pass read the store's clock from an object that it wrote, and a restarted node first needed the writes of its probe.
- **Fix:** the collector also runs on a store whose identity and marker are right and whose probe got no answer. Without a write it uses a lower bound of the store's time: that of the newest tail, catalog or lease object, advanced by the process's monotonic clock.
  No node can renew its lease in a full store, so that time stops where a node's last lease would expire.
- **Rejected:** the node's wall clock or the `Date` of a response, with which every lease expires after 7 full days; and the newest object's time alone, with which a log that was deleted a day before the store filled never leaves it.
- **Left:** a deletion after the store has filled has no catalog object, and frees nothing (`TestDeletionOfALogFreesAFullStore`, an expected failure). A new leader of the catalog begins again at the newest object's time.
- **Tests:** `TestFullStoreIsCollected`, `TestTimeOfAFullStoreAdvancesUntilALastLeaseWouldExpire`.
