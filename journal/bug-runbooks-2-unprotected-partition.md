# runbooks-2: a later partition of a protected topic is not protected

- **Found by** an independent test, runbooks-2. A token with `admin` on a prefix added a partition with any `settings` to a protected topic, and then deleted it with its records.
- **Cause:** the protection was inherited only as a part of all settings, and `CheckProtection` ignored new logs.
- **Fix:** a new or restored partition always inherits the protection. `CheckProtection`, which every change of the catalog passes, refuses a new one that lacks it, has a lower retention
  than partition 0, or has one replica where that has more.
- **Test:** `TestLaterPartitionOfAProtectedTopicIsProtected`.
