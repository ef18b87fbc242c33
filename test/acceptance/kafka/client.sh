#!/usr/bin/env bash
# Produces its arguments to TOPIC with kcat, prints as many records as a member of the group "ledger", and commits.
set -euo pipefail
kcat=(kcat -b "$BROKERS" -X security.protocol=SASL_SSL -X "ssl.ca.location=$WEIR_CA_CERT"
  -X sasl.mechanism=PLAIN -X sasl.username=token -X "sasl.password=$WEIR_TOKEN")
for value; do echo "$value:$value"; done | "${kcat[@]}" -P -X "compression.codec=${CODEC:-none}" -K : -t "$TOPIC"
"${kcat[@]}" -G ledger -X auto.offset.reset=earliest -c $# "$TOPIC"
