#!/usr/bin/env bash
# Runs the scenario on this machine, beside a SeaweedFS server (weed), and prints its report. Arguments are flags of target.
# The data goes to a new directory in TMPDIR. WEIR_BINARY selects another build, and BASE_PORT other ports.
set -euo pipefail
cd "$(dirname "$0")/../.."
directory=$(mktemp --directory)
port=${BASE_PORT:-7400}
go build -o "$directory" ./cmd/weir ./bench/target
bench/target/start-seaweedfs.sh "$directory/store" 127.0.0.1 "$port" &
trap 'kill $!; wait; rm -rf "$directory"' EXIT
export AWS_ACCESS_KEY_ID=weir AWS_SECRET_ACCESS_KEY=weir-secret AWS_SESSION_TOKEN=
until [[ -e $directory/store/ready ]]; do
  kill -0 $!
  sleep 1
done
flags=(-binary "${WEIR_BINARY:-$directory/weir}" -data-dir "$directory" -secrets-dir "$directory/secrets" -base-port $((port + 10))
  -object-store s3://weir/target -object-store-endpoint "http://127.0.0.1:$port" "$@")
"$directory/target" prepare "${flags[@]}"
"$directory/target" run "${flags[@]}" || exit_status=$?
"$directory/target" report "${flags[@]}"
exit "${exit_status:-0}"
