# silent-exit: a node ended without a message (open, not reproduced)

**Found by** a run for [journal-3](bug-journal-3-early-removal.md#a-second-attempt-with-2000-partitions), in which one of six nodes on one machine ended 14 s after its start.
Its exit status was not recorded, so a signal from outside, such as the kernel's for lack of memory, is not ruled out. The cause is unknown, and there is no case for an expected failure.
