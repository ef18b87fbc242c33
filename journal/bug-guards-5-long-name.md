# guards-5: the refusal of one long name exceeds the memory limit

Found by the independent test of the guards. A `Read` whose log name had 30 MiB got 404 MB of trailers, and the node reached 1,629 MiB.

## Cause

Errors quoted unvalidated names, and gRPC copied each message several times.

## Fix

Before authorization, every string of a unary request of the public API is limited to 1 KiB. That also covers HTTP and Kafka's
administration. `GetRoutes` refuses such a name by itself, and of an `Append` only the log is checked.

These were cut too: the address of a tunnel, the errors of the JSON parser, the log name in a denial, and the audit entry of
`CreateLogs`, which encoded all names first. A Kafka error kept the whole string of which it sent 512 bytes. A `Tail` request was
already limited, and an append stream has no names.

## Cost

A string above 1 KiB gets `INVALID` where it got `PERMISSION_DENIED` or `NOT_FOUND`. The audit entry of a creation with over 1 MiB of
names has only its first names.

## Tests

`TestErrorsDoNotQuoteALongName`. Both variants of the case now get about 700 bytes of trailers, at a peak of 110 MiB.
