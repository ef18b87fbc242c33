#!/bin/bash
# usage: run.sh "WARMUP_SECONDS WINDOW_SECONDS ROUNDS VARIANT..." BENCH_FLAG...
variants=$1; shift
data=$(mktemp -d -p .); events=$(mktemp -d); cp events/knobs "$events"
export TR=${EVENTS:-$events}/run; mkdir -p "$TR"; cp events/knobs "$TR/.."
./weir dev --nodes 3 --data-dir "$data" >/dev/null 2>&1 & cluster=$!
until [ -f "$data/cluster.json" ]; do sleep .1; done
export PIDS=$(python3 -c "import json;print(*[n['pid'] for n in json.load(open('$data/cluster.json'))['nodes']])")
python3 bench/trace/switch_variants.py $variants & switcher=$!
./weir bench "$@" 2>&1 | awk '/^second [0-6]:/{printf "%s ",$11} /steal/{print $9,$10}'
wait $switcher; kill $cluster; wait $cluster
./analyzer "$TR" 0 999
rm -rf "$data" "$TR" "$events"
