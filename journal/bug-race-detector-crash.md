# The race detector crashed in virtual time

Found by one CI run: `internal/server/admin` ended with SIGSEGV in ThreadSanitizer's `SlotLock`, called from `runtime.(*timer).maybeRunChan`.
Sixteen repeats passed.

## Cause

In Go 1.26.8, `unlockAndRun` uses one race context for all timers of a synctest bubble, and two threads can run expired channel timers at once.
That is from reading the runtime. [Go issue 78156](https://github.com/golang/go/issues/78156) reports a similar crash.

## Options

- `GOMAXPROCS=1` would prevent it, but `test/virtual` already takes many minutes on ten threads.
- An overlay of the runtime would tie CI to one patch release.
- **Chosen:** `.ci/run` repeats the crashed packages once, and only if no test failed or panicked and no race was reported.

## A second caller

`TestKafkaJSFindsACoordinatorAfterALongSplit` crashed in `SlotLock` too, about once in 30 runs, below `runtime.(*timer).modify`. gRPC's idle timers then restart with
a duration of 0, which runs them at once. `.ci/run` recognizes that caller as well.

## A third caller

`TestRepairEndsHoweverBusyTheCatalogIs` crashed in the sanitizer's `StackDepotBase::Put`, below `synctest.Run`, whose goroutine runs the bubble's other timers.
Its stack names no timer. A fault in Go code is a panic, so the scripts now take any bare `SIGSEGV` for this crash.
