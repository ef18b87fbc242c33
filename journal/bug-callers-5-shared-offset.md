# callers-5: the second holder of an offset continues in a recreated log (open)

- **Found by** the independent test of the fix of [clients-5](bug-clients-5-recreated-log.md): of two `Read` loops of one client at the same offset, only the first got `ErrNotFound`.
- **Cause:** an offset is a plain number, so the client cannot tell the second loop from the first one's deliberate read of the new log.
  The limit of the fix of [callers-4](bug-callers-4-closed-reader.md) has the same cause.
- **Rejected, not built:** one error for each time that the offset was returned. A program that had repeated one `Read` would be told as often that an existing log is absent.
- **Test:** `TestEveryHolderOfAnOffsetLearnsOfTheRecreation`, which is expected to fail.
