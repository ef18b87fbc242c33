# runbooks-1: copies that started beside their originals stopped the cluster

- **Found by** the independent test of the operator's procedures. Backups of two or three nodes started at new addresses, as in a restore drill. Within 2 s the
  original nodes were suspect, and every log waited for an operator. v0.2.0 kept serving.
- **Cause:** since a node that is proved old keeps its ID and WAL, it continues above the position that its peers have witnessed. That proved the original old in turn.
  The refusal of the copy's new address was only logged.
- **Fix:** a node exits if another process answers with its disk ID at its recorded address. It checks before it opens its WAL, and whenever the catalog has another
  address for it. After a peer has proved it old, it first asks for the current catalog, which covers the former host of a moved node.
- **The same check** took a node for its own duplicate if its new address was another name of the same socket, so that address was never recorded. The answer now names its address.
- **Cost:** a start at a new address takes up to 1.5 s longer if the former one is silent. A node that is proved old waits up to 3 s for the catalog's leader.
- **Limit:** a copy that reaches the peers but not its original cannot be told from a restore.
- **Tests:** `TestCopiesOfRunningNodesExit`, `TestFormerHostOfAMovedNodeExits`, `TestNodeChangesItsAddressToAnAlias`.
