# clients-1: a reader on a slow link discards its responses

- **Found by** the independent test of the clients: at 2.4 Mbit/s, no record of 1 MB arrived in 45 s.
- **Cause:** the timers of a tail (3 s) and of a unary attempt (1 s) ran around a whole response, and cancelled it while its bytes arrived.
- **Fix:** a unary attempt's timer stops at the response's headers. A tail whose response is overdue asks the node with a second,
  empty stream, and ends only if that gets no answer. The session's watchdog ends both if no byte arrives. `weir read` fetches one
  record before it opens a reader, and after a timeout fails only if its next record is unavailable.
- **Rejected:** the bytes of the connection as the only sign of life. Heartbeats and other readers would hide a stream that its node has stopped serving.
- **Cost:** one small call per 1.5 s for each overdue tail. A unary read still has the request timeout.
- **Test:** `TestLargeResponseArrivesOnASlowLink`.
