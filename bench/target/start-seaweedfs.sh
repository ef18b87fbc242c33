#!/usr/bin/env bash
# Usage: start-seaweedfs.sh DIRECTORY HOST PORT
# Serves the bucket "weir" on PORT for the access key "weir" with the secret "weir-secret", and uses the next seven ports too.
# It creates DIRECTORY/ready once the bucket exists, and runs until it is terminated. For tests only.
set -euo pipefail
directory=$1 host=$2 port=$3
mkdir -p "$directory"
cd "$directory"
echo '{"identities": [{"name": "weir", "credentials": [{"accessKey": "weir", "secretKey": "weir-secret"}], "actions": ["Admin"]}]}' >s3.json
env --ignore-environment HOME=. "$(command -v weed)" -logtostderr server -dir=. -ip="$host" -ip.bind="$host" -master.telemetry=false \
  -s3 -s3.config=s3.json -s3.port.iceberg=0 -master.volumeSizeLimitMB=1024 -volume.max=1000 -volume.preStopSeconds=0 \
  -s3.port="$port" -s3.port.grpc=$((port + 1)) -master.port=$((port + 2)) -master.port.grpc=$((port + 3)) \
  -volume.port=$((port + 4)) -volume.port.grpc=$((port + 5)) -filer.port=$((port + 6)) -filer.port.grpc=$((port + 7)) >weed.log 2>&1 &
trap 'kill -KILL $!' EXIT
until curl --silent --fail --noproxy '*' --request PUT --aws-sigv4 aws:amz:us-east-1:s3 --user weir:weir-secret \
  --header 'x-amz-content-sha256: UNSIGNED-PAYLOAD' "http://$host:$port/weir"; do
  kill -0 $!
  sleep 1
done
touch ready
wait
