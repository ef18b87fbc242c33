# guards-8: a malformed HTTP request deletes a log or gets 500

Found by the independent test of the guards. `DELETE /v1/logs/L/cursors/..` was redirected to the log's deletion, and a body that
was not UTF-8 got 500.

## Cause

`http.ServeMux` redirects to the cleaned path. The parser's error quoted the invalid byte, which JSON cannot hold.

## Fix

A path that is not clean gets 400, and error messages are made valid UTF-8.

## Cost

A URL with a doubled slash is refused instead of redirected.

## Tests

`TestHTTPRefusesBadRequests`. With its new cases it fails on 73651c4.
