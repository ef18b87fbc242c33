# records-1: after a restart, a torn write in a recycled WAL file makes the node suspect

Found by the independent check of clients' histories. After a clean restart, the WAL reused a file that had been a spare, and a power
loss kept a frame without its trailer. With one node, or two of three, the log waited for `weir log recover`. No message gave the cause.

## Cause

A frame records the checksum of the block that its trailer replaces, which tells a torn write from an erasure. Those checksums are in
memory, and a start rebuilt them only for the blocks that it had to read. That left out recycled spares, and the unused ends of replayed
segments. A segment that recovery had enlarged also kept its shorter list.

## Fix

Every file is read whole before the writer can use it. A start reads the rest of the replayed segments and two segments' worth of spares,
which are the reserve for a full disk. The allocator reads the other spares as maintenance of the disk scheduler.
`Recovered.RollbackCause` names each kind of evidence, and the node logs it.

The first fix read all spares at the start. They can take 864 MiB, which by calculation is 7 s at 125 MB/s, and a node must be ready in 5 s.

## Cost

With full-size segments, a start reads about 64 MiB more. Former payloads of equal bytes still look like an erasure (journal-22).

## Tests

`TestTornWriteInASpareOfTheLastProcessIsNoRollback`, `TestOpenRecordsEveryBlockOfEveryFile`, `TestOldCopyOfDirectoryStaysOpenAsSuspect`.
