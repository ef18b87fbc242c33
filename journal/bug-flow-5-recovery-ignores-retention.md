# flow-5: a long recovery ignores retention and fills the disk

Found by the independent test of flow control. A follower of a log with 200 MiB of retention copied at about the writers' rate. It
grew to 1,130 MiB, reported 15 MiB, and never recovered on its full disk.

## Cause

Imported segments were trimmed only by an installation, which needs the remaining bytes first.

## Fix

A source sends its first retained offset before the first chunk of each pull, and the receiver removes the imported segments below
it. The offset is the payload of a `replyWait`, which v0.2.0 ignores.

A store cannot have a gap, and its checkpoint needs the applied part. So the retained imports are renamed into a staged store, which
no checkpoint refers to. The first version renamed the last segment first. After a power loss, the staged store then began too late
for any snapshot, so the first segment is now renamed and synced before the others.

`stored_bytes` of a recovering replica includes its imports.

## Cost

A recovering replica still keeps what it had applied, so it can hold twice the retention until it installs.

## Tests

`TestImportKeepsOnlyWhatItsSourceRetains`, `TestPowerLossDuringTheTrimOfAnImportLosesOnlyProgress` and
`TestReceiverRemovesImportsThatExpireBeforeTheInstallation`.
