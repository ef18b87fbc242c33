# late-commit: a refused change of a topic takes effect

Found by the independent history check of the Kafka clients, at a47f3f7. While one node was frozen and fsyncs took 1.2 s, IncrementalAlterConfigs got
`LEADER_NOT_AVAILABLE` after 5 s, although the retention had changed.

## Cause

The catalog's client reports a proposal without an answer as `UNAVAILABLE`, whose outcome is unknown. The listener converted that like any other
`UNAVAILABLE`. Only errors after a confirmed commit became `REQUEST_TIMED_OUT`. Creation, extension and deletion had the same fault.

## Fix

All four report an unavailable catalog as `REQUEST_TIMED_OUT`. Both codes are retriable, so there is no cost.

Test: `TestTopicChangeThatCommitsLateIsNoRefusal`.
