# lost-prefix-hint: a read in a lost prefix names an offset that fails too (open)

- **Found by** an independent test, [ledgercheck-1](bug-ledgercheck-1-keys-of-a-lost-prefix.md). After a recovery had lost the first records, their reads got `OFFSET_OUT_OF_RANGE` with `recoveryOffset` 0, from which the manual says to read again. That read got the same error.
- **Cause:** the error has the first offset that the recovery gave up. Only its `firstOffset` is readable.
- **Expected failure:** `TestRecoveryOffsetOfALostPrefixIsReadable`.
