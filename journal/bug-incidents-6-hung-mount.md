# incidents-6 and incidents-7: calls on a hung mount never ended

- **Found by** independent tests. In incidents-6 a new replica never fetched its history from its peers. In incidents-7 a read of evicted records ignored its deadline.
- **Cause:** a directory's system calls ran on the caller's goroutine, where no context can end them.
- **Fix:** every request, and the opening of a directory, runs on its own goroutine. The caller leaves it when its context ends, or after 10 s without a finished step. It keeps its slot in the pool, which bounds the blocked threads,
  can no longer read the caller's content, and stops at its next step. Each directory has its own slots, so a hung source of a restore does not stop the uploads.
- **Limit:** a sync shows no progress, and NFS sends the whole file during it. A put therefore gets one more second per 64 KiB.
- **Test:** `TestOperationsOnAHungMountEnd`.
