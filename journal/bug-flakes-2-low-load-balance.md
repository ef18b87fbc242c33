# Leader load stays uneven at low rates (uneven-low-load) (open)

- **Found by** a test of the promise of 15% on a whole cluster.
- **Symptom:** six nodes with 200 appends/s had 0.80 to 1.21 of the mean a minute after they grew from three.
  With 30 appends/s, one run in about ten had 16 to 25 of 120 leaders, so `TestGrownClusterBalancesItsReplicasWithoutAMiss` omits the leaders.
- **Cause:** balancing starts at 10% of the mean plus `rateNoise`, which is 2 x sqrt(rate / 3) for a node's rate in appends/s. The sum exceeds 15%
  below about 530 appends/s.
- **No fix was tried.** The average over a minute has less noise, but `getLeaderLoad` is the larger of that and the average over 3 s.
- **Test:** `TestLeadersAreBalancedByALowLoad`, an expected failure in the controller's model. On a whole cluster, the same case
  sometimes became balanced.
