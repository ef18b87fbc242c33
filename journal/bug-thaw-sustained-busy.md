# thaw-busy: a new leader on busy disks keeps answering `busy` (open)

Found by repeated runs of the scenario `thaw-on-busy-disks-leader` on a machine of 32 cores with a load of 35 to 90. It failed in 1 of 24.

The cause is unknown. One hypothesis is that the burst after the failover puts the new leader's admission into Overloaded, which it then does not leave.
No fix has been tried, and no test repeats it.
