# publishers-3: a cancelled keyed append blocked its log until its deadline

**Found by** an independent test, publishers-3.

**Symptom.** With an append timeout of 60 s, one lone keyed append was cancelled while its leader failed. The client's next acknowledgement for that log came 60 s later.

**Cause.** Nothing fences an append without a number, so its successor waits for its result or its deadline. The cancellation ended its retries, so no result could come.

**Fix.** The producer keeps a copy of a cancelled append that may be stored, and repeats it while a later append waits. Once the log has decided it, every other attempt meets its key.

**Rejected.** A short lifetime for each attempt. It would still delay the successor by that lifetime, and a slow link could never deliver a large append.

**Cost.** One copy of a batch per log, until its result or deadline, which `WithBufferBytes` does not count. A cancelled append is stored more often; its `ErrTimeout` always allowed that.

**Test.** `TestCancelledKeyedAppendDelaysNoOtherBeyondTheFailover`, on both paths, waited 57 s without the fix.
