# clientcheck-2: a cancelled keyed append blocked the next log of its name

**Found by** an independent test, clientcheck-2, as a remainder of [publishers-3](bug-publishers-3-cancelled-append.md).
**Symptom.** A lone keyed append was cancelled while its leader failed, and the log was deleted and created again. The client's appends to the new log failed until the old deadline.
**Cause.** The producer ended the old append, but still waited for its attempts to expire.
**Fix.** It forgets them with the old log's numbers, because none can reach the new log. After any other failure of such an append, the wait stays: an attempt may still be stored, and order needs it.
**Test.** `TestCancelledKeyedAppendDelaysNoLaterLogOfItsName` waited 54 s without the fix.
