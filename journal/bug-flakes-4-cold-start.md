# A cold start admitted more than a slow disk could commit (cold-start)

- **Found by** `TestColdStartOnDisksOfThreeMegabytesPerSecond`. Above the peak it failed 2 of about 100 runs: once on goodput, once on quiet logs.
- **Cause:** Startup kept its limit of 2 MiB, or went to Steady's 4 MiB, until the mean delay showed a long queue. That mean trails the queue, and apply
  had not yet taken its half of the disk. The excess reached into the measured seconds. In 3 of 20 runs, over 2,000 appends timed out.
- **Attempted fix (ba35f48):** once appends queue at a rate that cannot drain 2 MiB in time, the limit follows the capacity, from 512 KiB, and the state stays Startup.
  An overload that begins there allows a queue of 200 ms instead of 700.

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
timeouts in an overload.

## Other observations with that attempt

- `TestColdStartOnDisksWithSlowFsyncsAndLittleBandwidthTimesNothingOut` has little margin. Before, 0 of 428 runs failed, but four waits were above
  1.94 s of the 2 s. With the first part alone, 5 of about 450 failed, which led to the second. With both, 1 of 478 had 6 timeouts.
- Below the peak, the one failure did not recur in several hundred runs. The held bytes reach 84% of the limit when the first buffers of apply are written
  together, because the capacity then decays to the offered rate. A decay only after a refusal gave 73%, and was not kept:
  [an earlier trial](admission-parts.md#disks-of-3-mbs) made quiet logs time out.

## Fix

Both parts returned, with two changes:

- The lower limit needs a queue that grows. A second minimum of the delay rises by 1/32 of the time that passes, up to the whole delay. A round-trip
  time that has risen by 140 ms therefore stops counting after 1.6 s.
- A long queue leaves 512 KiB too, until the first overload. That removes the narrow margin below the peak, where 245 KiB were held against a limit of 351.

| On a loaded machine | Runs | Failed | Goodput | Longest wait |
|---|---|---|---|---|
| Three times the peak, before | 12 | 0 | 1,201 to 1,250 | 1.97 s |
| Three times the peak | 40 | 0 | 1,235 to 1,311 | 1.47 s |
| Below the peak | 20 | 0 | All | 0.66 s |
| Slow fsyncs and little bandwidth | 100 | 0 | | 1.85 s |
| The case of handover-2 and its two variants, on real processes | 5 | 0 | All | |

- **Cost:** a node that has committed under 1 MiB refuses a burst above 512 KiB for a second or two after its commit delay has risen.
  It cannot tell that from the onset of an overload.
- **Tests:** `TestStartupAdmitsNoLargeBurstOnTopOfAQueue` and `TestConsecutiveStallsAtALowLoadCauseNoRefusal` fail without the fix.
  `TestStartupAdmitsAHigherLoadAfterTheBaseDelayHasRisen` fails with ba35f48. The shorter queue of the first overload has only the runs above.

That shorter queue applies only at a low capacity. `thaw-on-busy-disks-leader` got `busy` on a saturated machine in 1 of 18 runs, both with and without
the fix, and in 2 of 7 runs of all scenarios with it. Its cause is not established.
