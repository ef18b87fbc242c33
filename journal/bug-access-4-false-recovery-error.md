# access-4: `Read` refuses the end of a page from after a recovery

- **Found by** the independent test of the clients' fixes: a loop at offset 5 read on to 140 after a recovery at 50. `Read(140)` then reported the recovery,
  and the loop processed 90 records again.
- **Cause:** every plain offset counted as one of the first generation that the client had seen, until a call had been refused.
- **Fix:** a remembered offset has the generation of its page, if no earlier generation has returned as high an offset. By reading, `ListCursors` recorded
  no generation at all, so its offsets were never checked. It now does.
- **Cost:** an offset from elsewhere that equals such a page end is not checked. An offset that another consumer may have from before the recovery, or that is not remembered, is still refused once, on purpose.
- **Tests:** `TestPageEndFromAfterARecoveryIsNotRefused`, `TestListedCursorIsCheckedAgainstALaterRecovery`.
