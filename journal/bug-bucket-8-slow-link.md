# bucket-8: uploads stopped for good on a slow link

- **Found by** an independent test, bucket-8. At 500 KiB/s, 17 MiB were not uploaded after 180 s. They now take 39 s.
- **Cause:** a put of 16 MiB was cancelled after 26 s whatever its progress, and repeated at that size.
- **Fix:** only a lack of progress ends a request. For a bucket, progress is the bytes that its connection reads, writes or gets acknowledged. The last matters because the kernel accepts megabytes at once. A put keeps its extra second per MiB, for the server's work after the last byte.
- **Cost:** a goroutine and a ticker for each request. A connection that only trickles is not replaced.
- **Left:** a consumer's read of an object still has the deadline of that read.
- **Tests:** `TestSlowLinkFailsNoRequest`, `TestSlowMountFailsNoOperation`.
