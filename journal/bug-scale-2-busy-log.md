# scale-2: one log at 40 MB/s outruns its backup

- **Found by** an independent test, scale-2. Without any fault, a restore lacked 39 to 64 s.
- **Cause:** a log with over 60 MiB in a round got no tail object. One goroutine read, encoded and put its segment objects in turn, paused after each pass, and only a pass's last object had a checkpoint.
- **Fix:** frames that are in memory always go into tail objects. Tail, segment and key objects pass through one kind of pipeline, which puts them concurrently and acknowledges them in order. A segment object with a checkpoint still
  waits for those before it, because the collector relies on that.
- **Cost:** a busy log is uploaded twice, like any other, so the store must take twice the write rate. Its tail objects stay for 3 hours: 27,000 at 40 MB/s. If a node fails during concurrent puts, an object beyond a failed one can stay as a second copy.
- **Tests:** `TestBusyLogIsUploadedConcurrently`, `TestBusyLogCatchesUpWithoutItsSegmentObjects`.

## Measurements

One node with one replica took 4,000 appends/s of 10 KiB. It, the generator and SeaweedFS used a tmpfs, on 8 cores with a load average of 15 to 33. Each row is one run.

| Version | Fault | Highest sampled pending age | Lost |
|---|---|---|---|
| A gap of over 60 MiB waits for segment objects, and a round begins at half of the kept frames | None | 17 s | 14.9 s |
| The same, but a log keeps frames again right after an overflow | None | 2.4 s | 2.3 s |
| Tail objects close a gap while the segment objects are behind, those then go one at a time, and a round begins at a quarter | The store paused for 4 s | 7.8 s | 0.4 s |

The first run probably overflowed its kept frames once: in the second, the segment objects were 300 MiB behind, and such a gap would have waited for all of them.

The original case, with three nodes, 40,000 appends/s of 1 KiB for 70 s and a tmpfs, ran once on 32 cores at 3857e0ca. It lost 0.3 s, had at most 1 s pending, and missed no append. On 20 logs it lost 1.5 s.

Segment objects straight from memory would save the second upload. They lost on paper: the 10 s would depend on the slower path, with its read-back, and after each lag the log would need a rule to return to it.
