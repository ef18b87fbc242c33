# confirm-11: key files with damage in different blocks do not repair each other (open)

- **Found by** an independent test, confirm-11. A trimmed log without a backup had one damaged byte in another block of each replica's key file. All keyed appends got `BUSY`, although each block had two intact copies.
- **Cause:** a failed read marks the whole file as damaged, and a repair copies only whole files.
- **Fix to try:** mark, serve and repair blocks.
- **Expected failure:** `TestKeyFilesWithDamageInDifferentBlocksRepairEachOther`.
