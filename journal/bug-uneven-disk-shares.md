# Recoveries got less than their share of a disk (uneven-disk-shares)

- **Found by** a review of [weakened tests](bug-weakened-tests.md).
- **Symptom:** on a disk that serves requests in turns, snapshots got 0.42 of the background bandwidth instead of 0.5.
- **Cause:** the window holds few requests there, and a class with none in flight could enter a full window, whatever its weight.
- **Fix:** only apply has that exemption at once, because other requests wait for it. The other classes get it when the window has been full
  for 20 ms, so a hung request still blocks none of them.
- **Cost:** a class's first request can wait up to 40 ms longer. On a disk whose requests each take over 20 ms, the weights stay approximate.
- **Tests:** `TestClassesDivideWindowByWeightWhateverTheirConcurrency`, `TestHungHolderOfFullWindowBlocksNoOtherClass`.
