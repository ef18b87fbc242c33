// Package migrate upgrades a cluster of v0.1.0 or v0.2.0, which stops for that. It runs before a node opens.
//
//  1. CheckMembers refuses the start while an older program answers. Nothing has been written by then, so the former
//     program can run on the directory again.
//  2. ConvertDirectory rewrites the files that the node does not read in their former formats. Each step replaces one
//     file atomically, and is repeated after a power loss.
//  3. The node opens. Its peer transport refuses older programs, so a member that was silent in step 1 takes part in
//     no log. The first delta of the catalog's leader raises the cluster version; see catalog.State.GetMigratedVersion.
//
// Formats inside a checksummed sequence are not converted, and keep their decoders: the catalog's deltas, the WAL's
// frames, and the checkpoints and entries in it.
package migrate
