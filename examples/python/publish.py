#!/usr/bin/env python3
"""Publishes payments exactly once over HTTP, with only the standard library.

Usage: publish.py LOG [COUNT]. See ../README.md for the environment variables.
"""

import base64
import http.client
import json
import os
import ssl
import sys
import time
from urllib.parse import quote, urlsplit

ATTEMPT_TIMEOUT_S = 1.0
RETRY_DELAY_S = 0.05
# After these the append was not stored, or may have been. Its idempotency key makes a retry safe either way.
RETRIABLE_STATUSES = {429, 500, 502, 503, 504}


class AppendRefused(Exception):
    """A retry of the same request would be refused too."""


class Publisher:
    """Keeps one connection, and moves to the next node after a failure. It is not thread-safe."""

    def __init__(self, urls, ca_path=None, token=None):
        self.urls = [urlsplit(url.strip()) for url in urls]
        self.tls_context = ssl.create_default_context(cafile=ca_path)
        self.headers = {"Content-Type": "application/json"}
        if token:
            self.headers["Authorization"] = f"Bearer {token}"
        self.connection = self._create_connection()

    def append_record(self, log, key, value, idempotency_key, timeout_s=30.0):
        """Returns (offset, is_duplicate). After a TimeoutError the record may be stored: repeat the same call."""
        record = {"key": base64.b64encode(key).decode(), "value": base64.b64encode(value).decode()}
        body = json.dumps({"records": [record], "idempotencyKey": idempotency_key})
        deadline = time.monotonic() + timeout_s
        while True:
            delay_s = RETRY_DELAY_S
            try:
                self.connection.request("POST", f"/v1/logs/{quote(log, safe='')}/records", body, self.headers)
                response = self.connection.getresponse()
                content = response.read()
            except ssl.SSLCertVerificationError:
                raise
            except (OSError, http.client.HTTPException) as error:
                failure = repr(error)
            else:
                if response.status == 200:
                    result = json.loads(content)
                    return int(result["offset"]), result["duplicate"]
                failure = f"status {response.status}: {content.decode(errors='replace')}"
                if response.status not in RETRIABLE_STATUSES:
                    raise AppendRefused(failure)
                delay_s = float(response.getheader("Retry-After", RETRY_DELAY_S))
            self.connection.close()
            self.urls.append(self.urls.pop(0))
            self.connection = self._create_connection()
            if time.monotonic() + delay_s > deadline:
                raise TimeoutError(f"no result within timeout_s={timeout_s}; last failure: {failure}")
            time.sleep(delay_s)

    def _create_connection(self):
        url = self.urls[0]
        if url.scheme == "https":
            return http.client.HTTPSConnection(url.netloc, timeout=ATTEMPT_TIMEOUT_S, context=self.tls_context)
        return http.client.HTTPConnection(url.netloc, timeout=ATTEMPT_TIMEOUT_S)


def main(log, count=None):
    urls = os.environ.get("WEIR_URLS") or os.environ.get("WEIR_URL") or "http://127.0.0.1:7402"
    publisher = Publisher(urls.split(","), os.environ.get("WEIR_CA_CERT") or None, os.environ.get("WEIR_TOKEN"))

    def publish_payment(order_id):
        return publisher.append_record(log, order_id.encode(), b'{"amount":1250}', idempotency_key=order_id)

    if count is None:
        for order_id in ["python-1", "python-2", "python-1"]:
            offset, is_duplicate = publish_payment(order_id)
            print(f"published {order_id} offset={offset} duplicate={json.dumps(is_duplicate)}")
        return
    for number in range(1, int(count) + 1):
        publish_payment(f"python-{number}")
        time.sleep(0.01)
    print(f"published {count} payments")


if __name__ == "__main__":
    if len(sys.argv) not in (2, 3):
        sys.exit("usage: publish.py LOG [COUNT]")
    try:
        main(*sys.argv[1:])
    except (AppendRefused, OSError) as error:
        sys.exit(f"publish.py: {error}")
