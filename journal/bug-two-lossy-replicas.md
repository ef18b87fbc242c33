# two-lossy-replicas: appends rarely miss beside two replicas with packet loss (open)

Found by `TestTwoSlowReplicasOfFiveCauseNoMiss`, which fails in about one run of 2,000 with 20% packet loss on two of five replicas.

In 900 further runs of 406d88f, no append missed. The longest wait of a run had a median of 684 ms, a p99 of 1,226 ms and a maximum of 1,755 ms, against the
deadline of 2 s, so the failure may be the tail of that distribution. The cause is unknown, no fix has been tried, and no test repeats it.

## Attempts at a deterministic case

- With random seeds and 3 s of loss, no append missed in 89 runs at 30%, or in 256 runs at 40%.
- Both nodes' links to each subset of the client and the other three nodes delivered nothing for 3 s. In 3 of those 15 runs, 135 to 341 appends timed out.
  Each of them held the links to the client and to some, but not all, of the other nodes. Loss of 20% hardly stops new connections for so long, so that
  case is not marked as this bug. An unconfirmed cause of both: the client tries one random relay at a time, and without a session waits for it for 3 s.
