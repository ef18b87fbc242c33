#!/bin/sh
# Regenerates the Go code for every proto file under api/, and the OpenAPI file, with the generator
# versions that tools/go.mod pins. It needs only Go.
set -eu
cd "$(dirname "$0")/.."
tool_directory="$PWD/bin/tools"
GOBIN="$tool_directory" go -C tools install tool
PATH="$tool_directory:$PATH"
buf generate --template tools/buf.gen.yaml
buf generate --template tools/buf.openapi.yaml
