# bucket-14: the verification succeeded without the store's identity

**Found by** an independent test, bucket-14.

**Symptom.** `weir backup verify` succeeded while the node uploaded nothing.

**Cause.** The check of the store only decorated another error.

**Fix.** The verification reads the identity itself, and reports a failure.

**Test.** `TestVerificationFailsWithoutTheIdentityOfTheStore`.
