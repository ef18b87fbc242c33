# KafkaJS stopped at a node that could not check its token

- **Found by** the independent test of consumers: consumers with a valid token crashed without a restart when a node that had missed its creation started first.
- **Cause:** the node closed the connection during SaslAuthenticate. KafkaJS takes any failure of that request as permanent.
- **Fix:** the node answers without an error, and closes the connection at the next request of any type. The session stays unauthenticated and is not
  admitted, so it keeps the budget, the frame limit and the 10 s deadline of callers without a credential. The limit of connections takes the same path.
- **Cost:** a successful SaslAuthenticate no longer proves that a token is valid.
- **Test:** `TestUncheckedTokenIsAnsweredAndGainsNoRight`.
