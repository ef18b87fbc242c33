# A stale node created a group log with one replica

**Found by** the design review, and reproduced by the independent test of its leads.

**Symptom.** A node that was paused while the cluster grew created a group log with one replica.

**Cause.** It counted the nodes of its local catalog.

**Fix.** It counts those of the latest catalog.

**Test.** `TestStaleNodeGivesAGroupLogAllItsReplicas`.
