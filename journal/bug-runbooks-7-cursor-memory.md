# runbooks-7: the memory rule of the upgrade from v0.3.0 is too low for cursors (open)

- **Found by** an independent test, runbooks-7. Nodes with 256 MiB and 12,000 cursors had 135 times `weir_state_bytes`, where the changelog asked for eight times. The cluster was `degraded` from the first upgraded node on, and refused new cursors.
- **Cause:** the cursors' share fell from 1/32 to 1/128, and a cursor grew from 144 to 208 bytes.
- **Done:** the changelog now has the factor for cursors. The lower capacity remains.
- **Expected failure:** `TestMemoryLimitHoldsTheCursorsThatItHeldInV030`.
