# space-2: intact records after unrepaired damage are unreadable (open)

The tester of trims saw 1 to 3 intact records that were neither readable nor archived after `log recover --from` had accepted damage in an
earlier segment.

The likely cause is that a read scans from the previous block start of the index, and fails at a damaged frame on its way. The records from
there to the next block start stay in the file, and a repair from another replica makes them readable again.

No fix has been tried. One would search for the next run of frames, and serve it only if its hash chain reaches that block start.
`TestIntactRecordAfterDamageInItsIndexBlockIsReadable` is expected to fail.
