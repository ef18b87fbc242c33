# scale-3: idle nodes with many logs miss the 30 s for a spare (open)

- **Found by** an independent test, scale-3. Six idle nodes had 40,000 replicas each. 36 s after the loss of one, about 26,000 of its logs had no spare, and a second loss stopped a sixth of all logs. With half as many logs, the last spare came after 27 to 33 s.
- **Cause:** a node receives at most 2,048 loans at a time, and a batch takes several rounds of the controller. That gave 650 loans a second, all on the one other node of the zone.
- **Test:** none. The case needs 80,000 logs on a large machine.
