# recovered-keys: a recovery did not report the loss of the whole key directory

- **Found by** the tests of [key files](key-files.md#forced-recoveries).
- **Symptom:** without a WAL, a peer, a key directory and a seal that names a file, a repeat was stored again without a warning.
- **Cause:** a log without key files looked like one that never had any.
- **Fix:** each node creates `keys/complete` once no replica can inherit files any more. It moves with the directory to a new node ID. Without it, such a recovery needs `--from` and reports the loss.
- **Test:** `TestRecoveryWithoutAWALReportsTheLossOfAKeyDirectoryThatNoSealNames`.
- **Cost:** a needless refusal if the WAL is lost before the first start after the upgrade.
