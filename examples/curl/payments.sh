#!/usr/bin/env bash
# Publishes and reads payments over HTTP. See ../README.md for the argument and environment variables.
set -euo pipefail
log_url="${WEIR_URL:-http://127.0.0.1:7402}/v1/logs/${1:?usage: payments.sh LOG}"

# send_request PATH [CURL_OPTION...] retries after 429, 503 and 504. The token goes through a file
# descriptor, because other users can see a command's arguments.
send_request() {
  curl --silent --show-error --retry 5 --retry-max-time 30 ${WEIR_CA_CERT:+--cacert "$WEIR_CA_CERT"} \
    --header @<(printf '%s\n' "${WEIR_TOKEN:+Authorization: Bearer $WEIR_TOKEN}") \
    --header 'Content-Type: application/json' "$log_url/$1" "${@:2}"
}

# format_payment ORDER_ID prints an append. Keys and values are base64 in JSON.
format_payment() {
  jq --null-input --arg order_id "$1" \
    '{idempotencyKey: $order_id, records: [{key: ($order_id | @base64), value: ({amount: 1250} | tojson | @base64)}]}'
}

# The idempotency key makes both curl's retries and the repeat of curl-1 safe.
for order_id in curl-1 curl-2 curl-1; do
  send_request records --fail --data "$(format_payment "$order_id")" |
    jq --raw-output --arg order_id "$order_id" '"published \($order_id) offset=\(.offset) duplicate=\(.duplicate)"'
done

# The log no longer ends at offset 0, so this conditional append gets 409.
send_request records --data "$(format_payment curl-3 | jq '.expectedOffset = "0"')" |
  jq --raw-output '.details[0] | "refused \(.code) nextOffset=\(.nextOffset)"'

page=$(send_request 'records?from=0&limit=100' --fail)
jq --raw-output '.records[] | "read offset=\(.offset) key=\(.key | @base64d) value=\(.value | @base64d)"' <<<"$page"

send_request lookup --fail --get --data-urlencode "key=$(printf curl-2 | base64)" |
  jq --raw-output '.records[] | "found curl-2 offset=\(.offset)"'

send_request cursors/audit --fail --request PUT --data "$(jq '{offset: .nextOffset}' <<<"$page")" >/dev/null
send_request cursors/audit --fail | jq --raw-output '.cursor | "cursor \(.name) offset=\(.offset) lag=\(.lagRecords)"'
