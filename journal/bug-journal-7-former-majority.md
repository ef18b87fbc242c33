# journal-7: a former majority keeps acknowledging after a forced operation (open)

Known from [the work on fencing](fencing.md). Those records end in archives, not in the log.

## Cause

Only the catalog tells a replica that it was dropped, and it travelled only on the gRPC port.

## Fix

None is possible during a partition: the majority cannot tell it from the loss of the other nodes, which it must survive. A lease from
the catalog would stop every log whenever the catalog is unavailable.

A partition that heals only on the peer port is fixed. A node that has not reached the catalog's leader for 8 s asks one peer a second
for a newer catalog over a peer stream. The catalog's leader asks the peers that do not answer over gRPC.

## Cost

A new kind of stream request, from cluster version 3 on, and one probe a second from the catalog's leader.

## Tests

`TestFormerMajorityStopsOnceThePeerPortHasHealed` shows the fix.
`TestFormerMajorityAcknowledgesNothingAfterARecovery` is expected to fail. It requires the records in the archives.

## Checked again for v0.4.0

The reason stands. The former majority sees the same messages whether the others are dead or have recovered the log, and must acknowledge in the first
case. Frames that name their history tell the two sides' records apart afterwards, not during the partition. An object store that both sides reach
could hold a fence, but an append must not wait for it, and a partition can include it.

The two sides no longer acknowledge the same offsets for different records, because the recovered log [skips ahead](offset-reuse.md).
