# journal-25: a cut-off node accepts a revoked token, and deleted records stay in reused files (partly open)

Recorded in [revocation-and-input.md](revocation-and-input.md) and [speed-review.md](speed-review.md). What is open has a test
that is expected to fail.

## The revoked token

A node that reaches no majority of the catalog cannot tell two cases apart: that majority is down, or it runs behind a partition and has
revoked a token. Existing logs are promised to serve in the first case, without a time limit. Any time limit for the second case would
therefore stop every secured log in the first. No fix keeps both promises. `weir token revoke` fails and names such nodes, so that the
operator can stop them. Test: `TestCutOffNodeRefusesARevokedToken`.

## The reused file

The file of a trimmed segment became any log's next segment. Its old records stayed beyond the new end until they were overwritten or
that segment was removed, also after their log was deleted. No request returned them, but a copy of the data directory had them.

A file is now reused only by its own log, so a deletion removes all of a log's records, also after a crash. A minute after the reuse,
the part that has not been overwritten is truncated. Tests: `TestReusedFileKeepsNoRecordOfADeletedLog` and
`TestReusedFileKeepsNoTrimmedRecord`.

The cost is that fewer files are reused: only if the log begins a segment within 10 s of its trim. The effect on throughput was not measured.

If the node stopped within that minute, the log's own expired records stayed. Open could not truncate, because frames after damage may be
the only copy. Trimmed frames have lower offsets than the segment, however, and
[those after damage](bug-design-review-damaged-last-segment.md) have higher ones. A minute after Open, each file that is longer than its
frames is therefore searched, and truncated unless it has one of the latter. That costs a `stat` for each segment and one read of the old
content. Tests: `TestReusedFileKeepsNoTrimmedRecordAfterARestart` and `TestReusedFileKeepsTheFramesAfterDamageAfterARestart`.
