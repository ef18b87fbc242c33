# two-lossy-replicas: appends rarely miss beside two replicas with packet loss (open)

Found by `TestTwoSlowReplicasOfFiveCauseNoMiss`, which fails in about one run of 2,000 with 20% packet loss on two of five replicas.

In 900 further runs of 406d88f, no append missed. The longest wait of a run had a median of 684 ms, a p99 of 1,226 ms and a maximum of 1,755 ms, against the
deadline of 2 s, so the failure may be the tail of that distribution. The cause is unknown, no fix has been tried, and no test repeats it.
