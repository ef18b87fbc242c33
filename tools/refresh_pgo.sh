#!/usr/bin/env bash
# Records cmd/weir/default.pgo, the CPU profile with which "go build" optimizes weir. Run it after a change to the
# append path; an outdated profile costs only speed. It needs 10 GB below TMPDIR. Usage: refresh_pgo.sh [BASE_PORT]
set -euo pipefail
cd "$(dirname "$0")/.."

base_port=${1:-7400}
work_directory=$(mktemp -d)
weir=$work_directory/weir
go build -pgo=off -o "$weir" ./cmd/weir
"$weir" dev --nodes 3 --data-dir "$work_directory/data" --base-port "$base_port" >/dev/null &
dev_pid=$!
trap 'kill $dev_pid; wait; rm -rf "$work_directory"' EXIT
until [[ -f $work_directory/data/cluster.json ]]; do
	kill -0 $dev_pid
	sleep 0.1
done

"$weir" bench --servers "127.0.0.1:$base_port" --logs 2000 --rate 120000 --duration 16s --retention-bytes 4MiB &
bench_pid=$!
sleep 4
profile_urls=()
for node_index in 0 1 2; do
	profile_urls+=("http://127.0.0.1:$((base_port + 3 * node_index + 2))/debug/pprof/profile?seconds=10")
done
PPROF_TMPDIR=$work_directory go tool pprof -proto -symbolize=none "${profile_urls[@]}" >"$work_directory/default.pgo"
wait $bench_pid
mv "$work_directory/default.pgo" cmd/weir/default.pgo
