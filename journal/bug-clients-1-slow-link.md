# clients-1: a reader on a slow link discards its responses

- **Found by** the independent test of the clients: at 2.4 Mbit/s, no record of 1 MB arrived in 45 s.
- **Cause:** the timers of a tail (3 s) and of a unary attempt (1 s) ran around a whole response, and cancelled it while its bytes arrived.
- **Fix:** a unary attempt's timer stops at the response's headers. A tail whose response is overdue asks the node with a second,
  empty stream, and ends only if that gets no answer. The session's watchdog ends both if no byte arrives. `weir read` fetches one
  record before it opens a reader, and after a timeout fails only if its next record is unavailable.
- **A second cause** still failed the script now and then after that fix. Probes queued behind the client's own responses, so every
  path was late, every trial passed, and each change of path discarded a response. A session that is receiving responses now keeps its
  path. With appends waiting it changes once, and stays if the relayed path is as late. Allowing that one change for readers too was
  tried, and wasted a fifth of a 60 s transfer.
- **Rejected:** the bytes of the connection as the only sign of life. Heartbeats and other readers would hide a stream that its node has stopped serving.
- **Cost:** one small call per 1.5 s for each overdue tail. A unary read still has the request timeout. A client that only reads does not
  bypass a limited link while its responses arrive.
- **Tests:** `TestLargeResponseArrivesOnASlowLink`, `TestReaderKeepsItsPathIfAllAreEquallySlow`.
