# memory-outside-shares: some buffers belong to no share of the memory limit (open)

**Found by** the review of the journal, from the code. No run has shown a node above its limit for this reason, so there is no expected failure yet.

| Use | Estimate |
|---|---|
| [Decompression for readers](compressed-batches.md) | An eighth of the limit |
| [The ranges of a large restore](restore-in-place.md), until its logs are copied | 200 MB after three hours of 60 nodes |
| The audit log's queues, and the decoded events of a listing, a rotation or a transfer to a holder | 1 MiB per queue; up to 8 MiB of lines each, and their decoded form |

The shares already sum to nearly the whole limit. A fix charges each use to one of them, and tests the peak with all at their limits.
