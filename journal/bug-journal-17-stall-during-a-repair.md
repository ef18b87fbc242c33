# journal-17: logs with a majority stalled for 9.1 s during a large repair (partly reproduced)

Known from [the final check](final-check.md), in which 5% of 981 machines were lost with the controller. The suspected cause was the new
controller's planning on one core. [That has been reworked](controller-work.md), but not run again at that size.

## Attempt

In virtual time, the controller's node of 20 lost power, with 200 logs and a repair after 5 s. None of 4,000 appends missed, and the
longest took 221 ms. That says little: computation takes no virtual time, and one machine cannot run 981 nodes.

## Fix

With a million modelled logs, the commit of a repair [stalled the logs of the controller's node for 1.35 s](large-catalog.md#a-million-logs). That commit is now linear and paced.
Waits of up to 1.2 s remain at that size. The 9.1 s were not reproduced, so it is not proved that they had this cause.
