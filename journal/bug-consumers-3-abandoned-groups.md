# consumers-3: groups of deleted topics stay listed, and lock out new groups

- **Found by** an independent test, consumers-3. With 128 MiB, 920 such groups made a new one get `GROUP_MAX_SIZE_REACHED`.
- **Cause:** a group forgot a deleted topic only before a refusal for lack of rights.
- **Fix:** listings and descriptions omit a group without members whose topics are all absent from a synchronized catalog. A request that lacks room removes such groups, and is tried again.
- **Rejected:** removing them at the first listing. An undelete brings their offsets back, and [until then](bug-connectors-1-absent-partition.md) the group's topics keep its consumers from starting at the end.
- **Cost:** while such groups exist, a listing synchronizes the catalog.
- **Test:** `TestGroupsOfDeletedTopicsAreHiddenAndYieldTheirRoom`.
