# upgrades-7: `weir node drain` printed "leads no logs" for a node that led one

**Found by** the independent test of upgrades.

**Symptom.** The command succeeded when the node, which had a log's only replica, was paused for 2 s.

**Cause.** It waited for a leader count of 0, which status also reports for a node that is unreachable or starting.

**Fix.** It also needs a [current catalog](bug-upgrades-5-early-decommissioning.md), and waits while a log with a replica on the node is unavailable.
It fails if the drain is cancelled. The count includes an election between the two surveys of one status call.

**Cost.** A log of the node that is unavailable for another reason makes the command time out. The drain continues.

**Tests.** `TestCommandsReportOnlyProvenResults`, `TestLeaderCountIncludesAnElectionDuringTheSurvey`.
