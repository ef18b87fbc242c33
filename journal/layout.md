# Package splits and packed statements

The splits change no behaviour. None was benchmarked.

- `node/shard` and `node/reader` reach the node only through `shard.Services` and `reader.Config`. `Node` embeds both
  types and aliases their requests, so its callers did not change. The cost is that `Node` also exposes the set's
  lifecycle methods.
- `storage/engine` has an applier, a checkpointer and an importer. They still share one mutex, in `logTable`, because a
  log's scheduling state spans all three.
- `control/membership`, `catalogsync` and `reconciler` do not import `cluster`. That package keeps the sessions, the
  service between nodes, the loop that follows the catalog, and the forced operations.

A syntax-tree tool moved side effects out of `if` headers, added parentheses to `&&` inside `||`, and split multiple
assignments whose later operands do not name an earlier target. `test/style` keeps the first two out.

The tool reduced the lines over 120 columns from 1,509 to 438. `golines` left 70, but was rejected: it added 1,671 lines,
and spread calls with one argument over three. Line length therefore has no check yet.
