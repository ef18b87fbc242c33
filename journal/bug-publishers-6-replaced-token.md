# publishers-6, publishers-7: appends were refused for a token that the file no longer had

**Found by** two independent tests, publishers-6 and publishers-7.

**Symptom.** After the token file got a token with a further grant, appends to that log failed with `ErrPermissionDenied` until the former token ended. After the replacement of a revoked token, the next
append still failed with `ErrUnauthenticated`.

**Cause.** A stream keeps its token, and only `UNAUTHENTICATED` was compared with the file. That happened once, at the end of the session, and the stored refusal then answered later calls.

**Fix.** `tokenSource.convertRefusal` covers both codes, and a session whose replaced token is refused is retired. A stored refusal keeps its token, and is compared with the file each time that it is used.

**Cost.** The client reads the token file for each refusal.

**Tests.** `TestAppendUsesTheGrantsOfAReplacedToken` and `TestRefusalOfAFormerTokenIsNotReturned`, on both paths.
