# Archives lost cursors and null values

Found by the design review, by reading.

## Cause

An archive had only the replica's stores, and cursors are in the WAL. The command's JSON had no field for a null value.

## Fix

The manifest has the cursors after all the replica's entries, and `archive export --cursors` prints them. `archive export` and
`read --json` print `null_value`. A replica without a record that its log lacks still leaves no archive.

## Cost

A manifest with cursors has format 2, which v0.2.0 lists with an error.

## Tests

`TestArchiveKeepsCursorsAndNullValues`, `TestManifestOfVersion1IsDecoded`.
