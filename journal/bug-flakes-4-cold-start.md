# A cold start admitted more than a slow disk could commit (cold-start) (open)

The random failures of the test were fixed later: see [needed-replicas.md](needed-replicas.md#cold-start).

- **Found by** `TestColdStartOnDisksOfThreeMegabytesPerSecond`. Above the peak it failed 2 of about 100 runs: once on goodput, once on quiet logs.
- **Cause:** Startup kept its limit of 2 MiB, or went to Steady's 4 MiB, until the mean delay showed a long queue. That mean trails the queue, and apply
  had not yet taken its half of the disk. The excess reached into the measured seconds. In 3 of 20 runs, over 2,000 appends timed out.
- **Attempted fix (ba35f48):** once appends queue at a rate that cannot drain 2 MiB in time, the limit follows the capacity, from 512 KiB, and the state stays Startup.
  An overload that begins there allows a queue of 200 ms instead of 700.
- **Cost:** a node that has committed little, and whose last commits were slow, refuses a burst sooner.
- **Test:** `TestStartupAdmitsNoLargeBurstOnTopOfAQueue`, for the first part. The second has only the runs below.

| Goodput; the test needs 1,186 | Runs | Mean | Lowest | Verdict |
|---|---|---|---|---|
| Before | 60 | 1,237 | 1,188 | |
| No probes; no reads for the comparison of replicas | 16 each | 1,232; 1,235 | 1,196; 1,213 | Not the cause |
| 192 KiB more in an overload | 20 | 1,268 | 1,201 | 5 runs failed otherwise |
| The lower limit at any queue, whatever the rate | 40 | 1,261 | 1,237 | The model refuses a quiet log |
| The first part of the fix | 150 | 1,261 | 1,225 | See below |
| **Both parts** | 30 | 1,274 | 1,236 | |

## Why it was undone (handover-2)

An independent test raised the network delay to 70 ms during Startup, and then the load from 0.8 to 8 MB/s. The fix took the low rate for the capacity
and the delay for a queue: 505 to 2,496 appends got `busy` in 5 of 5 runs, and none without it. Refusing a load that the node can carry is worse than
timeouts in an overload. The test is now an expected failure.

## Other observations with the fix

- `TestColdStartOnDisksWithSlowFsyncsAndLittleBandwidthTimesNothingOut` has little margin. Before, 0 of 428 runs failed, but four waits were above
  1.94 s of the 2 s. With the first part alone, 5 of about 450 failed, which led to the second. With both, 1 of 478 had 6 timeouts.
- Below the peak, the one failure did not recur in several hundred runs. The held bytes reach 84% of the limit when the first buffers of apply are written
  together, because the capacity then decays to the offered rate. A decay only after a refusal gave 73%, and was not kept:
  [an earlier trial](admission-parts.md#disks-of-3-mbs) made quiet logs time out.

## Second attempt (d8a7217, 2fbad6e), also undone

Both parts returned, but the lower limit needed a queue that grows: a second minimum of the delay rose by 1/32 of the elapsed time, so a higher round-trip
time stopped counting after 1.6 s. The cold-start tests passed 160 of 160 runs, with a goodput of at least 1,235, and so did the case of handover-2.

An independent test then raised the delay just before the load. 371 to 3,204 appends missed, for up to 7 s, in 5 of 15 runs, and none in 16 runs without the
two commits. A delay that rises together with the load looks like a growing queue for longer than the limit can wait.

## Third attempt: a limit from the disk's write rate, not landed

At a46e4163 the test failed 3 of 72 runs, each on a goodput of 1,180 to 1,184 and with no timeout.

Counts per second show that the 23 s together acknowledge nearly the same number in each run, about 30,000. The first 3 s take 3,500 to 6,000 of them, where the
disk sustains 3,900, and the following seconds pay for the excess. The failing run among 12 had the highest such count. The rest of the spread comes from
what is still queued at the end.

Both earlier fixes mistook a network delay for a queue. So this one used only the disk: while the last WAL write took over 10 ms, the limit outside an overload
was at most a quarter of what that write's rate allows in the allowed delay, and at least 512 KiB.

| Goodput | Runs | Mean | Lowest |
|---|---|---|---|
| ffa0747 | 48 | 1,233 | 1,188 |
| a46e4163 | 48 | 1,227 | 1,184 |
| With that limit | 12 | 1,248 | 1,221 |

It refused a feasible load too. At 8 MB/s, disks of 200 MB/s fell to 1 MB/s for 300 or 500 ms: 37 to 72 of 3,000 appends got `busy` in 6 of 6 runs, and none without it.

The test's disks are also fast until its load begins. For its first few hundred milliseconds, no measurement tells it from such a stall, and by then the excess is
admitted. So a lower initial limit probably cannot serve both cases. Not tried: a higher sustained goodput, which is about 1,300 of the 1,465 that two copies of the
payload allow.
