#!/bin/bash
# Temporary. Instruments a disposable checkout in place, and builds ./weir and ./analyzer.
set -e
mkdir -p internal/tr cmd/analyzer events
cp bench/trace/tracer.go.txt internal/tr/tr.go
cp bench/trace/analyzer.go.txt cmd/analyzer/main.go
python3 bench/trace/instrument.py
head -c 4096 /dev/zero >events/knobs
go build -o . ./cmd/weir ./cmd/analyzer
