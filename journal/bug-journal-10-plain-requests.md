# journal-10: a delayed plain request takes effect late (partly open)

- **Found by** the design in [late-requests.md](late-requests.md), and reproduced by holding a connection's writes.
- **Cause:** a request without `send_time` or `fencing_token` does not state its age.
- **No fix is possible on the node alone.** A proxy can hold the first bytes of a connection for any time. The node then receives
  exactly what a caller sends who rewinds a cursor, or reuses a key after its window, and both must succeed. Requiring the fields
  would break every plain client.
- **What holds:** a node closes a silent gRPC connection after 50 s, so on a direct connection a held append cannot outlive the default
  window (`TestPlainKeyedAppendIsNotStoredAfterTheDefaultWindow`). An idle HTTP connection closes after 2 minutes. The HTTP manual now
  describes `fencingToken`.
- **The former failure of `TestForwardedAppendIsNotProposedAfterItsDeadline`** is reproduced by this bug: a delay before the first
  node moves its deadline. With a send time the test holds, also in real time. By reading, a forwarder also took the timeout and
  the send time of its hop from two readings of the clock; it now takes one.
- **Tests, expected to fail:** `TestDelayedPlainCursorUpdateHasNoEffect`, `TestPlainKeyedAppendIsNotStoredAfterAShortWindow`.

## With settings as entries

The reason was checked again against [that design](replicated-settings.md), and still holds for both cases. The entries decide how long a key lives, but
not when a request was sent.

- **Gone:** a leader that had missed a raise used the shorter window, and so widened this bug.
- **A keyed append.** Creation times would let a log remember keys beyond their window. It would then acknowledge a permitted reuse without
  storing it, so a duplicate would become a loss. Only a longer window helps.
- **A cursor update** has no window. A late one and a rewind are the same bytes.
- **Not built:** on a direct gRPC connection, a node could ping after each plain call and wait for the answer, which a cancellation would precede. That costs
  each such call a round trip, grpc-go has no call for it, and it covers neither HTTP/1.1 nor a proxy that answers pings.

## A token for rewinds only

A consumer's cursor only rises, so a late update of it is always a lower one. `SetCursor` without a token now refuses to lower a cursor, which closes the case for every
consumer that never rewinds. A forwarding node fetches a token itself, and marks the call, so that the leader still applies the rule.

- **Cost:** a plain rewind needs two requests, and a plain update one linearizable read.
- **Still open:** a late update after a rewind or a deletion, a late deletion, and the keyed append. These have the same bytes as a new request.
- **Tests:** `TestDelayedPlainCursorUpdateHasNoEffect` now passes, with `TestOnlyAFencedUpdateLowersACursor`. `TestDelayedPlainCursorUpdateUndoesNoRewind` is expected to fail.
