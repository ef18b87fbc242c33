# review-leads-3: a node without its catalog files deletes what it must archive

Found by the independent test of the design review's leads. The catalog had been recovered meanwhile.

## Cause

The replicas' catalog history was taken from the catalog file, which the join had replaced.

## Fix

It is taken from the WAL.

## Cost

None known.

## Tests

`TestLogOfAReplacedHistoryIsArchivedDespiteLostFiles`.
