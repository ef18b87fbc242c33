# replicas-7: no spare after a loss during a decommissioning

- **Found by** an independent test, replicas-7.
- **Symptom:** a log whose new voter was still fetching had no spare after the loss of another node, although the leaving node was healthy and had every record.
- **Cause:** the controller never reused a replica on a leaving node, and H1 refuses a second voter without history.
- **Fix:** that replica votes on loan until a majority of the other voters has the history. An ordinary loan then replaces it.
- **What failed:** that alone left a log without a spare if it already had a loan without history. Any holder with the history now precedes such a loan.
  Asking only whether the successor was still fetching gave two loans without history if the successor was absent too.
- **Limit:** the rule for zones applies as to any loan, so a leaving node is not reused if that gave its zone a majority that it did not have.
- **Test:** `TestDecommissioningNodeIsASpareUntilItsSuccessorHasTheHistory`.
