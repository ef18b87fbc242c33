# journal-7: a former majority keeps acknowledging after a forced operation (open)

Known from [the work on fencing](fencing.md). Those records end in archives, not in the log.

## Cause

Only the catalog tells a replica that it was dropped, and it travels on the gRPC port.

## Fix

None is possible during a partition: the majority cannot tell it from the loss of the other nodes, which it must survive. A lease from
the catalog would stop every log whenever the catalog is unavailable.

A partition that heals only on the peer port could be handled, with the catalog's position in heartbeats and a transfer of the catalog
over a peer stream. That was not tried.

## Cost

None.

## Tests

`TestFormerMajorityAcknowledgesNothingAfterARecovery` is expected to fail. It requires the records in the archives.
