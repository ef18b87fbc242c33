# stopped-clock: the watchdog of virtual time took a busy machine for a deadlock

- **Found by** `TestRepairEndsHoweverBusyTheCatalogIs` under the race detector, on 8 busy cores: "virtual time has stopped for 2m0s".
- **Cause:** the harness, not the product. The watchdog required 100 ms of virtual time in every 2 minutes of real time. The first 100 ms of that test
  start 60 nodes, which takes 3 s of CPU time, and 22 s under the race detector. No later 100 ms take over 8 s. Eight packages of eight parallel tests leave
  a bubble an eighth of a core, so 176 s pass. The failure itself was not repeated.
- **Fix:** a bubble is charged only its share of the process's CPU time, or the whole time if no goroutine can run. A deadlock or a spinning
  goroutine on an idle machine is still reported after 2 minutes.
- **Rejected:** a longer timeout, which depends on the machine again, and shorter ticks, which slow the tests that simulate days.
- **Tests:** `TestWatchdogReportsAWaitForAMutex`, `TestWatchdogReportsASpinningGoroutine` and `TestBubbleIsNotChargedItsWaitForAProcessor`.
